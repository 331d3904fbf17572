"""The control audits all three questions."""
from ops import *

def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town})
    when = lambda **more: dict(district="LV", opens=4, closes=16, **more)
    f.freeze({"rail": when(), "road": when(), "which": when(options=["rail", "road"], more='proposal = "rail"')}, last_call=5, overtime=6,
             bottom='[[group]]\nid = "link"\ninitiative = "rail"\ncounter_proposal = "road"\ntie_break = "which"\n')
    f.boot(); f.paper("A", 60, 41); f.paper("B", 0, 2); need(all(f.seal("LV", q, 50) for q in f.referenda), "no total")
    def done(p): need(p.returncode == 0, p.said)
    done(f.hand_in("A", "rail", yes=30, no=11)); done(f.hand_in("A", "road", yes=15, no=26)); done(f.hand_in("A", "which", rail=21, road=20))
    for q in f.referenda: done(f.hand_in("B", q, "--received", 2, "--unopened"))
    done(f.certify("rail", yes=30, no=11)); done(f.certify("road", yes=15, no=26)); done(f.certify("which", rail=21, road=20))
    done(f.hand_in("A", "road", "--recount", "--reason", "The figures were swapped", yes=26, no=15)); done(f.certify("road", yes=26, no=15))
    need(not f.result("which")["outcome"]["certified"], "the certificate has not lapsed")
    p = f.do("audit", *[] if control else ["--referendum", "which"])
    if p.returncode == 0 and "as not needed" in p.said: return "results say that the tie-break awaits paper, and the live audit passes it as certified and not needed"

repro(main)
