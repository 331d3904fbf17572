import os, sys; sys.path.insert(0, os.path.join(os.environ.get("OPEN", __import__("os").environ["OPEN"] + ""), "clients/lib"))
from voters import *

def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town, "D": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=20)}, last_call=5, overtime=5)
    f.boot(); sleep_until(f.t0 + 4.5)
    f.cast("A", 0, 25, {"rail": "yes"}, Lodge=True)
    first = vote(f, "A-100", "rail=no", "--lodge"); need(first.returncode == 0, first.said)
    if not control:
        f.stop(*f.replicas["A"]); sleep_until(f.t0 + 32)
        p = f.official("declare-failed", "A", "--referendum", "rail", "--reason", "power cut", *KEYS, timeout=30); need(p.returncode == 0, p.said)
    print("the total has", need(f.seal("LV", "rail", 60), "no total")["counts"])
    f.start(*f.replicas["A"]); need(wait_for(lambda: f.healthy(*f.replicas["A"]), 30), "A is not back")
    counted = say(f, "verify", verify(f, "A-100")).returncode; need(counted == (0 if control else 2), "verify")
    checked = say(f, "check-choice", check_choice(f, "A-100", check_code(first.said))).returncode; need(checked in (0, 2), "no answer")
    if checked != counted: return "check-choice exits 0 and says only \"saved\" of a ballot that is in no total"

repro(main)
