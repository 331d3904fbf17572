"""The machine of A's leader can open no new connections, as after a change of its firewall, while those that it has go on.
Its two peers are sound. Voters then come, and the office must go on saving."""
from fed import *

def main(binary, folder, control):
    town = dict(parent="LV", size=600); how = os.environ.get("HOW", "drop"); way = os.environ.get("WAY", "out")
    offices = {"LV": {}, "A": town, "B": town, "C": town}
    if os.environ.get("SIX"): offices |= {"D": town, "E": town, "F": town}
    f = Fed(binary, folder, offices); f.driver()
    f.freeze({"rail": dict(district="LV", opens=6, closes=900)}, batch=100, floor=30)
    f.boot(); sleep_until(f.t0 + 6.5)
    print("before:", states(f.cast("A", 0, 1, {"rail": "yes"}, Lodge=True))); leader = f.leader("A"); time.sleep(1)
    for n in range(1, 32, 4): f.cast("A", n, 4, {"rail": "yes"}, Lodge=True)
    outside = ", ".join(f.ip[r] for r in f.servers if r not in f.replicas["A"])
    match = f"ip saddr {f.ip[leader]} ip daddr {{ {outside} }}" if way == "out" else f"ip daddr {f.ip[leader]} ip saddr {{ {outside} }}"
    if not control: sh(f"nft 'add rule ip t f {match} tcp flags & (syn | ack) == syn {'drop' if how == 'drop' else 'reject with tcp reset'}'")
    began = time.time(); got = states(f.cast("A", 100, 120, {"rail": "no"}, timeout=60, Stay=True))
    print(f"120 voters: {got} after {time.time() - began:.1f} s; the leader was {leader}, and is {f.leader('A')}")
    began = time.time(); more = states(f.cast("A", 300, 5, {"rail": "no"}, timeout=15, Stay=True, Lodge=True)); print("5 more:", more, f"{time.time() - began:.1f} s")
    for r in f.replicas["A"]: st = f.status(r); print(r, {k: st.get(k) for k in ("ready", "leader", "term", "waiting", "alarm", "left_out")})
    if got["saved"] < 120 or more["saved"] < 5: return f"A saved {got['saved'] + more['saved']} of 125 ballots in 75 s, with two sound replicas and all keepers running"

repro(main)
