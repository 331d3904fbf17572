import os, sys; sys.path.insert(0, __import__("os").environ["OPEN"] + "/clients/lib")
from voters import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def brief(seal): return {k: seal.get(k) for k in ("counts", "uncounted", "cut-short", "not-served", "closed", "interrupted")}
"""How long after a short outage are waiting voters served?"""
def main(binary, folder, control):
    town = dict(parent="LV", size=400)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town})
    f.freeze({"rail": dict(district="LV", opens=8, closes=3000)}, last_call=720, overtime=600)
    f.boot(); sleep_until(f.t0 + 8.5); n, slow = 20, []
    for p in f.crowd("A", 0, 20, "rail=yes", "--lodge"): p.wait()
    for kind, down in [("all, two back", 2), ("two", 2)] if control else [("two", 6), ("all, two back", 6), ("all, two back", 30)]:
        need(wait_for(lambda: f.healthy(*f.servers), 30), "unwell"); time.sleep(3); R = f.replicas["A"]; L = f.leader("A")
        if kind == "kill leader": f.stop(L)
        elif kind == "pause leader": f.pause(L)
        elif kind == "cut": f.cut(["voters"], R)
        else: f.stop(*(R[1:] if kind == "two" else R))
        since = time.time(); g, ends = f.crowd("A", n, 12, "rail=no", "--lodge"), {}; n += 12
        for p in g: spawn(lambda p: (p.wait(), ends.__setitem__(p, time.time())), p)
        if down:
            sleep_until(since + down)
            if kind == "cut": f.cut(["voters"], R, on=False)
            else: f.start(*(R[1:] if "two" in kind else R)); wait_for(lambda: f.leader("A"), 15)
            since = time.time()
        wait_for(lambda: len(ends) == 12, 100); print(kind, down, "saved", saved(g), sorted(round(t - since, 1) for t in ends.values()), flush=True)
        if (worst := max(ends.values()) - since) > 5: slow.append(f"{worst:.0f} s after an outage of {down} s")
        f.start(*R)
    if slow: return "voters were served only " + ", ".join(slow)
repro(main)
