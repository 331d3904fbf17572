"""The leader of each other office has no route to one follower, nor to the town A and the officials. In the control it reaches both followers."""
from remote import *

def main(binary, folder, control):
    town = dict(parent="LV", size=100)
    f = Remote(binary, folder, {"LV": {}, "A": town, "B": town, "C": town})
    f.freeze({"rail": dict(district="LV", opens=7, closes=80)}, last_call=3, overtime=20)
    f.boot(); sleep_until(f.t0 + 8)
    for o in "LV", "B", "C":
        leader = need(f.leader(o), "no leader"); f.cut([leader], ["voters2"] + f.replicas["A"])
        if not control: f.cut([leader], [next(r for r in f.replicas[o] if r != leader)])
    time.sleep(3)
    p = f.official("extend", "A", "--referendum", "rail", "--until", stamp(f.t0 + 100), "--reason", "A court's order", *KEYS, timeout=20); print(p.said)
    if p.returncode: return "a majority of each office is in reach, and the extension was not confirmed"

repro(main)
