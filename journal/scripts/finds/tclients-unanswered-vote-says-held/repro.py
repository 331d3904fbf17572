"""A held ballot is withdrawn, and its voter asks `vote` while her office is out of reach. In the control she gives her choice again."""
import os, sys
sys.path.insert(0, os.environ["OPEN"] + "/clients/lib")
from voters import *

def main(binary, folder, control):
    town = dict(parent="LV", size=50)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town})
    f.freeze({"rail": dict(district="LV", opens=-60, closes=900)}); f.boot()
    need(vote(f, "A-1", "rail=no", "--lodge").returncode == 4, "not held")
    need(f.official("withdraw", "A", "--reason", "A misprint", *KEYS).returncode == 0, "not withdrawn")
    f.cut(["voters"], f.servers)
    if say(f, "vote", vote(f, "A-1", *["rail=no"] * control, timeout=3)).returncode == 4: return "with no answer at all, `vote` says that a withdrawn ballot is held, and that she need not come back"
repro(main)
