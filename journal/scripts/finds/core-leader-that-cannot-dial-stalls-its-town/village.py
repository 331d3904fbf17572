"""The same fault at a quiet village, whose first large entry is its last mix. The federation must have its total."""
from fed import *

def main(binary, folder, control):
    town = dict(parent="LV", size=600)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=6, closes=40)}, batch=100, floor=30, overtime=20)
    f.boot(); sleep_until(f.t0 + 6.5)
    for n in range(0, 60, 6): f.cast("A", n, 6, {"rail": "yes"}, Lodge=True)
    leader, outside = f.leader("A"), ", ".join(f.ip[r] for r in f.servers if r not in f.replicas["A"])
    if not control: sh(f"nft 'add rule ip t f ip saddr {f.ip[leader]} ip daddr {{ {outside} }} tcp flags & (syn | ack) == syn drop'")
    sleep_until(f.t0 + 40); seal = f.seal("LV", "rail", 70); print(seal and seal["counts"], [f.get(r, "/healthz")[1] for r in f.replicas["A"]], f.status(leader)["referenda"])
    if not seal: return "no total 70 s after the close, and 50 s after the hard stop"

repro(main)
