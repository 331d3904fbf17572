"""Three slips of a voter. In the control she gives each code where it belongs."""
import os, sys
sys.path.insert(0, os.environ["OPEN"] + "/clients/lib")
from voters import *

def main(binary, folder, control):
    town = dict(parent="LV", size=50)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town})
    f.freeze({"rail": dict(district="LV", opens=-60, closes=900)}); f.boot()
    code, check = f.codes["A-0"], need(check_code(vote(f, "A-0", "rail=no", "--lodge").said), "no check code"); wrong = []
    def run(what, *args, lines=""):
        said = subprocess.run([binary, *args], input=lines, capture_output=True, text=True, timeout=60).stderr; print(what + ":", said.strip())
        if code in said or check in said: wrong.append(what)
    run("vote, with the code on both lines of its input", "vote", "--wallet", "wallets/A-0", "-", lines=f"{code}\n" * (1 if control else 2) + "rail=no\n")
    run("check-choice, without --check-code", "check-choice", "--code", code, *["--check-code"] * control, check)
    run("verify, without --code", "verify", "wallets/A-0.receipts", *["--code"] * control, code)
    if wrong: return "standard error repeats a code: " + "; ".join(wrong)
repro(main)
