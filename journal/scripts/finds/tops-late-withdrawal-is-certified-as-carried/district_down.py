"""The district is down while B withdraws, and B is then off until the total is sealed. In the control the district runs."""
from common import *
def main(binary, folder, control):
    f = V(binary, folder, {"LV": {}} | {o: dict(parent="LV", size=120) for o in "ABCDEF"}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=26)}, last_call=5, overtime=5, patience=1); f.boot(); f.at(4.5)
    f.cast("A", 0, 24, {"rail": "yes"}, Lodge=True); f.paper("B", 50, 40)
    if not control: f.off("LV")
    need("withdrawn at 1 of 1" in f.do("withdraw", "B", "--reason", "Wrong letters", *KEYS, timeout=8).said, "not withdrawn"); f.off("B")
    if not control: f.on("LV")
    f.at(27); f.must("declare-failed", "B", "--referendum", "rail", "--reason", "It is switched off", *KEYS, timeout=40); need(f.seal("LV", "rail", 40), "no total")
    f.on("B"); need(f.ready(), "not ready"); need(f.seal("B", "rail", 30), "B has no seal")
    need(wait_for(lambda: f.status("LV/0")["referenda"][0].get("withdrawn_at") == ["B"], 20), "LV has not logged the withdrawal")
    f.must("withdraw", "B", "--reason", "Wrong letters", *KEYS, timeout=8)
    need("withdrawn" in f.hand_in("B", "rail", yes=5, no=35).said, "B's paper was taken"); f.hand_in("B", "rail", yes=0, no=0)
    p = f.certify("rail", yes=24, no=0); r = f.result("rail"); print(r["outcome"]["headline"], "|", r["outcome"]["caveat"], "| withdrawn_at:", r.get("withdrawn_at"))
    if "carried" in p.said: return "LV's log has B's withdrawal, B's 35 paper noes are refused for it, and 24 to 0 is certified as carried"
repro(main)
