"""B withdraws, which leaves the vote without an outcome. In the control it does not."""
from common import *
def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = V(binary, folder, {"LV": {}, "A": town, "B": town, "C": town})
    f.freeze({"rail": dict(district="LV", opens=3, closes=12)}, last_call=5, overtime=5); f.boot(); f.at(3.5); f.paper("A", 0, 25)
    if not control: f.must("withdraw", "B", "--reason", "Wrong letters", *KEYS)
    need(f.seal("LV", "rail", 40), "no total"); need(not f.hand_in("A", "rail", yes=20, no=5).returncode, "no return"); time.sleep(1)
    if "referendum certify" in f.do("monitor").said and f.certify("rail", yes=20, no=5).returncode: return "the monitor advises certify, which refuses since the vote was withdrawn"
repro(main)
