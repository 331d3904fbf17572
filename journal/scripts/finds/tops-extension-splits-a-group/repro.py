"""Officials extend a group at B, and name only its initiative. In the control they name all three questions."""
from common import *
def main(binary, folder, control):
    town = dict(parent="LV", size=120); qs = "ga", "gb", "gc"
    f = V(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({q: dict(district="LV", opens=3, closes=16) for q in qs}, last_call=5, overtime=5, patience=1, bottom='[[group]]\nid="g"\ninitiative="ga"\ncounter_proposal="gb"\ntie_break="gc"\n')
    f.boot(); f.at(3.5); f.many({f"A-{i}": dict(ga="yes" if i < 10 else "no", gb="yes", gc="yes") for i in range(24)})
    if f.extend("B", "ga", 50, *["--referendum", "gb", "--referendum", "gc"] * control).returncode and not control: return
    f.at(17); early = {q: s["counts"] for q in qs[1:] if (s := f.seal("LV", q, 5))}; print("public while B votes:", early)
    late = f.many({f"B-{i}": dict(ga="yes", gb="no", gc="no") for i in range(30)}, timeout=10); print(states(late))
    need(f.seal("LV", "ga", 60), "no total"); print(f.result("ga")["group"]["headline"], {q: f.seal("LV", q, 10)["counts"] for q in qs})
    if early: return f"the counts {early} of the counter-proposal and the tie-break were public while B voted on the initiative, and B's voters could answer only that"
repro(main)
