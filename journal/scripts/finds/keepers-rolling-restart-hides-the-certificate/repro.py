"""A result is certified, and the towns are switched off. The district's replicas then restart in turn. The control leaves the restarts out."""
from ops import *

def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=16)}, last_call=5, overtime=20); f.boot(); f.at(4.5)
    f.cast("A", 0, 24, {"rail": "yes"}); need(f.seal("LV", "rail", 60), "no total")
    need(f.certify("rail", yes=24, no=0).returncode == 0, "nothing was certified"); time.sleep(12)
    f.stop(*[r for o in "ABC" for r in f.replicas[o]], how=signal.SIGTERM); time.sleep(5)
    need("(certified)" in f.do("results", "rail").said, "the result is not shown as certified")
    for r in f.replicas["LV"] * (not control):
        f.do("may-stop", r); f.stop(r, how=signal.SIGTERM); f.start(r); time.sleep(4); print(r, f.get(r, "/healthz"))
    time.sleep(5); print({r: f.get(r, "referenda/rail/paper")[0] for r in f.replicas["LV"]})
    p = f.do("results", "rail")
    if p.returncode or "(certified)" not in p.said: return f"after a rolling restart, results exits {p.returncode}: {p.said[:200]!r}"

repro(main)
