import os, sys
sys.path[:0] = [os.environ["OPEN"] + "/ops/lib"]
from ops import *
OLD = os.environ.get("OLD")
class V(Vote):
    """Every office has an official number, so that a canton can write its delivery."""
    def run(s, *a, **k):
        if a[:1] == ("keygen",) and "official_number" not in open("tree.csv").read():
            rows = open("tree.csv").read().splitlines()
            open("tree.csv", "w").write(rows[0] + ",official_number\n" + "".join(f"{r},{s.offices[r.split(',')[0]].get('number', 100 + i)}\n" for i, r in enumerate(rows[1:])))
        return super().run(*a, **k)
    def off(s, *os_):
        rs = [r for o in os_ for r in s.replicas[o]]; s.stop(*rs, how=signal.SIGTERM); s.servers = [r for r in s.servers if r not in rs]
    def on(s, *os_):
        rs = [r for o in os_ for r in s.replicas[o]]; s.start(*rs); s.servers += [r for r in rs if r not in s.servers]
    def many(s, plans, timeout=20):
        """plans: {resident: choices}. All lodge at once."""
        name = f"cast-{time.time_ns()}"
        s.drive([dict(ID=w, Resident=w, Visits=[dict(Choices=c, Until=time.time() + timeout, Lodge=True)]) for w, c in plans.items()], "voters", name, False).wait()
        return {e["dev"]: e["results"] for e in map(json.loads, open(name + ".jsonl")) if e["ev"] == "end"}
