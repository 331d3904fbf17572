"""The line between B and the district is down from before B withdraws until the total is sealed. In the control it fails just after the withdrawal."""
from common import *
def main(binary, folder, control):
    f = V(binary, folder, {"LV": {}} | {o: dict(parent="LV", size=120) for o in "ABCDEF"}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=26)}, last_call=5, overtime=5, patience=1); f.boot(); f.at(4.5)
    f.cast("A", 0, 24, {"rail": "yes"}, Lodge=True); f.paper("B", 50, 40); line = f.replicas["B"], f.replicas["LV"]
    if not control: f.cut(*line); time.sleep(4)
    need("withdrawn at 1 of 1" in f.do("withdraw", "B", "--reason", "Wrong letters", *KEYS, timeout=8).said, "not withdrawn")
    if control: f.cut(*line)
    f.at(40); need(wait_for(lambda: f.seal("LV", "rail") or not f.do("declare-failed", "B", "--referendum", "rail", "--reason", "Its line is down", *KEYS, timeout=30).returncode, 60), "no failure")
    print(need(f.seal("LV", "rail", 40), "no total"))
    f.cut(*line, on=False); need(f.seal("B", "rail", 30), "B has no seal")
    need(wait_for(lambda: f.status("LV/0")["referenda"][0].get("withdrawn_at") == ["B"], 30), "LV has not logged the withdrawal")
    f.must("withdraw", "B", "--reason", "Wrong letters", *KEYS, timeout=8)
    need("withdrawn" in f.hand_in("B", "rail", yes=5, no=35).said, "B's paper was taken"); f.hand_in("B", "rail", yes=0, no=0)
    p = f.certify("rail", yes=24, no=0); r = f.result("rail"); print(r["outcome"]["headline"], "|", r["outcome"]["caveat"], "| withdrawn_at:", r.get("withdrawn_at"))
    if "carried" in p.said: return "LV's log has B's withdrawal, B's 35 paper noes are refused for it, and 24 to 0 is certified as carried"
repro(main)
