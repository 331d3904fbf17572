"""A town lacks one replica. Three of its six keepers then fail, and the officials give an order for each."""
from fed import *
import formats

def main(binary, folder, control):
    town = dict(parent="LV", size=150)
    f = Fed(binary, folder, {"LV": {}} | dict.fromkeys("ABCDEF", town)); f.driver()
    f.freeze({"rail": dict(district="LV", opens=6, closes=900)})
    f.boot(); sleep_until(f.t0 + 6.5); need(states(f.cast("A", 0, 30, {"rail": "yes"}, Lodge=True, Stay=True))["saved"] == 30, "no receipts")
    if not control: f.stop(next(r for r in f.replicas["A"] if r != f.leader("A"))); time.sleep(4)
    f.stop(*[r for o in "DEF" for r in f.replicas[o]]); time.sleep(5)
    for k in "DEF": p = f.official("leave-out", k, "--office", "A", *KEYS, timeout=8); print(k, p.returncode, p.said.strip())
    got = states(f.cast("A", 30, 5, {"rail": "yes"}, Lodge=True, timeout=20)); print(got, f.get(f.leader("A"), "/healthz")[1].decode())
    if got["saved"] < 5: return "no order lets the town go on, although a majority of it and three whole keeper offices run"

repro(main)
