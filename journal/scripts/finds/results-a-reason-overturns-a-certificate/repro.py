"""OLD may name a binary of 0.10.0. In the control B runs throughout."""
from ops import *

def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = Vote(old_release(folder), folder, {"LV": {}, "A": town, "B": town, "C": town, "D": dict(parent="LV", size=20)}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=5, closes=22, paper_closes=36)}, last_call=5, overtime=6, top="paper_floor = 1")
    f.binary = binary; f.boot(); f.at(5.5); f.paper("A", 0, 44)
    need(states(f.cast("B", 0, 6, {"rail": "no"})) == {"held": 6}, "the six ballots of B are not held")
    f.stop(*f.replicas["D"])
    f.at(23); need(wait_for(lambda: f.do("list", "not-served", "--referendum", "rail", *f.desk("B"), quiet=True).returncode == 0, 12), "B did not close")
    f.paper("B", 0, 6); f.at(37)
    f.must("declare-failed", "D", "--referendum", "rail", "--reason", "Flooded", *KEYS, timeout=40); need(f.seal("LV", "rail", 40), "no total")
    for town, yes, no in ("A", 24, 20), ("B", 3, 3), ("C", 0, 0): need(f.hand_in(town, "rail", yes=yes, no=no).returncode == 0, "a return was refused")
    certify = lambda: f.certify("rail", "--reason", "The paper of D was lost in the flood", yes=27, no=23, timeout=20)
    need("certified: carried" in certify().said, "it was not certified as carried")
    if not control: f.stop(*f.replicas["B"], how=signal.SIGTERM)
    again = certify()
    if not control: f.start(*f.replicas["B"]); wait_for(lambda: f.healthy(*f.replicas["B"]), 15)
    outcome = f.result("rail")["outcome"]; f.do("results", "rail"); f.do("audit", "--patience", "1s")
    if outcome["ground"] != "carried":
        return f"the same certify, run again while B is off, exits with {again.returncode} and turns a certified 'carried' into '{outcome['ground']}'"

repro(main)
