"""each.py BINARY CASE: every office's leader is cut from one follower, from all clients and (far) from the town A; then one command."""
from remote import *
case = sys.argv[2]
def main(binary, folder, control):
    town = dict(parent="LV", size=100)
    f = Remote(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver(); f.run("keygen", "post")
    late = case in ("return", "failed", "certify", "list"); CL = 22 if late else 80
    f.freeze({"rail": dict(district="LV", opens=7, closes=CL, paper_closes=CL)}, batch=20, last_call=3, overtime=20, top="paper_floor = 1")
    f.boot(); sleep_until(f.t0 + 6)
    for o in f.offices:
        l = need(f.leader(o), "no leader")
        if case == "holders" and o == "A" or case == "parent" and o != "LV" or case == "failed" and o != "LV": continue
        if not control: f.cut([l], [next(r for r in f.replicas[o] if r != l)])
        f.cut([l], ["voters2"] + f.replicas["A"] * (case == "holders"))
    if case == "failed": f.stop(*f.replicas["C"])
    sleep_until(f.t0 + 9); print(states(f.cast("A", 0, 21, {"rail": "yes"}, Stay=True))); bad = []
    def cmd(*a):
        t = time.time(); p = f.official(*a, timeout=20); print(case, a[0], "exits", p.returncode, f"after {time.time()-t:.1f}s", p.said.strip()[:300] * bool(p.returncode), flush=True)
        if p.returncode: bad.append(a[0])
    if late: sleep_until(f.t0 + CL + 2)
    if late and case != "failed": need(f.seal("LV", "rail", 40), "no total")
    if case in ("parent", "holders", "extend"): cmd("extend", "A", "--referendum", "rail", "--until", stamp(f.t0 + 100), "--reason", "A court", *KEYS)
    if case == "voted": cmd("voted", "A-1", *f.desk("A"))
    if case == "admit": cmd("admit", "reserve-1", *f.desk("A"), "--id", "x", "--name", "X", "--new", *KEYS)
    if case == "withdraw": cmd("withdraw", "LV", "--reason", "misprint", *KEYS)
    if case == "amend": p = f.amend("A/2", timeout=20); print("amend", p.returncode, p.said[:300]); bad += ["amend"] * p.returncode
    if case == "failed": cmd("declare-failed", "C", "--referendum", "rail", "--reason", "dark", *KEYS); print(f.seal("LV", "rail", 20))
    if case == "list": cmd("list", "voted", *f.desk("A"), "--referendum", "rail"); cmd("list", "paper", *f.desk("B"), "--referendum", "rail"); cmd("audit")
    if case == "return":
        for o in "ABC": cmd("return", o, "--referendum", "rail", "--received", 0, "--count", "yes=0", "--count", "no=0", "--blank", 0, *KEYS)
        time.sleep(3); cmd("certify", "rail", "--count", "yes=21", "--count", "no=0", *KEYS)
    print({o: sum(open(r + ".log").read().count("hands over") for r in f.replicas[o]) for o in f.offices})
    if bad: return f"{case}: {bad}"
repro(main)
