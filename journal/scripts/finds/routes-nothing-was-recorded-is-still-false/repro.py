"""Town A is down, and officials declare it failed. Its parent LV has no route to A, nor to three of its own six keepers, so its log waits. A comes back while
the command runs, and objects through its keepers. The command says that nothing was recorded. Then the routes come back. CONTROL=1: A comes back before the hearing ends."""
from fed import *
def main(binary, folder, control):
    towns = "ABCDEFGHIJ"
    f = Fed(binary, folder, {"LV": {}, **{o: dict(parent="LV", size=100) for o in towns}}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=10, closes=24)}, last_call=4, overtime=90); f.boot(); sleep_until(f.t0 + 10.5); R = f.replicas
    keepers = lambda o: set(re.findall(r"\b(?:LV|[A-J])\b", re.search(r"Its keepers are (.*?)\. Each", f.run("manifest", "show", "manifest", "--entry", f"entries/{o}.json", *f.roll(o)).stdout)[1]))
    ours, its = keepers("LV"), keepers("A"); gone = sorted(ours - {"A"}, key=lambda o: o in its)[:3]
    print("LV is kept by", sorted(ours), "and A by", sorted(its), "; LV loses", gone); need(len(its - set(gone) - {"LV"}) >= 4, "too few recorders are left")
    for o, c, n in ("A", "yes", 40), ("B", "no", 25): need(states(f.cast(o, 0, n, {"rail": c}, timeout=10, Lodge=True, Stay=True))["saved"] == n, "no receipts")
    sleep_until(f.t0 + 21); f.stop(*R["A"]); sleep_until(f.t0 + 29)
    far = [r for o in {"A", *gone} for r in R[o]]; f.cut(R["LV"], far); out = []
    t = spawn(lambda: out.append(f.official("declare-failed", "A", "--referendum", "rail", "--reason", "It is silent", *KEYS, timeout=60)))
    time.sleep(1 if control else 22); print("LV:", f.status("LV/0").get("waiting")); f.start(*R["A"]); t.join(); p = out[0]
    print("declare-failed exits with", p.returncode, "and says:", p.said.strip())
    time.sleep(3); f.cut(R["LV"], far, on=False)
    seal = need(f.seal("LV", "rail", 110), "no total"); print("the total is", seal["counts"], "and the seal of A has", (f.seal("A", "rail", 20) or {}).get("counts"))
    if "Nothing was" in p.said and seal["counts"] != "40 25": return f"the command said that nothing was recorded, and A is recorded as failed: the total is {seal['counts']}, and should be 40 25"
repro(main)
