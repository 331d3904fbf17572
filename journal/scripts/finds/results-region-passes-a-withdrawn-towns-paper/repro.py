"""The control has no cut between B and R. M6=1 freezes the vote with 0.11.0."""
from ops import *

def main(binary, folder, control):
    town = lambda parent, size: dict(parent=parent, size=size)
    f = Vote(__import__("os").environ["OLD"] if os.environ.get("M6") else binary, folder,
             {"LV": {}, "R": dict(parent="LV"), "A": town("R", 200), "B": town("R", 45), "C": town("LV", 120)})
    f.freeze({"rail": dict(district="LV", opens=6, closes=28)}, last_call=5, overtime=8); f.binary = binary; f.boot(); f.at(6.5)
    f.paper("B", 20, 22); f.paper("A", 100, 90)
    if not control: f.cut(f.replicas["R"], f.replicas["B"])
    need("withdrawn at 1 of 1" in f.do("withdraw", "B", "--reason", "Wrong letters", *KEYS, timeout=8).said, "B has not withdrawn")
    f.stop(*f.replicas["B"])
    need(f.result("rail").get("withdrawn_at") == ["B"], "the district does not show the withdrawal")
    f.at(29); f.must("declare-failed", "B", "--referendum", "rail", "--reason", "It is off", *KEYS, timeout=40)
    named = need(f.seal("LV", "rail", 40), "no total").get("withdrawn-at")
    need(f.hand_in("A", "rail", yes=50, no=40).returncode == 0, "A's return was refused"); time.sleep(1)
    before = f.result("rail")["outcome"]["ground"]
    taken = f.hand_in("B", "rail", "--via", "R", "--reason", "It is off", "--registered", 22, yes=20, no=2, timeout=8).returncode == 0; time.sleep(1)
    if not taken: return None
    f.certify("rail", yes=70, no=42); f.do("results", "rail", "--all"); outcome = f.result("rail")["outcome"]
    f.do("archive", "archive", "--patience", "1s", quiet=True)
    audit, recount = f.do("audit", "archive").returncode, f.recount("archive").returncode
    return (f"the district's seal names {named} as withdrawn, B's paper turns '{before}' into '{outcome['ground']}' (certified: {outcome['certified']}), "
            f"and the recounts exit with {audit} and {recount}")

repro(main)
