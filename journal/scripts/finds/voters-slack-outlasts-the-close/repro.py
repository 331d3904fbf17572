import os, sys; sys.path.insert(0, __import__("os").environ["OPEN"] + "/clients/lib")
from voters import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def brief(seal): return {k: seal.get(k) for k in ("counts", "uncounted", "cut-short", "not-served", "closed", "interrupted")}
"""A town is down for a while shortly before its closing time, and is back BACK seconds after that time (negative: before it)."""
def main(binary, folder, control):
    town, call, back, dead, down = dict(parent="LV", size=300), E("CALL", 300), E("BACK", -22), E("DEAD", 1), E("DOWN", 70)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town})
    f.freeze({"rail": dict(district="LV", opens=8, closes=call + 35)}, patience=30, last_call=call, overtime=120); closes = f.t0 + call + 35
    f.boot(); sleep_until(f.t0 + 8.5)
    for p in f.crowd("A", 0, 20, "rail=yes", "--lodge"): p.wait()
    for p in f.crowd("A", 100, 12, "rail=no", timeout=4) + f.crowd("A", 120, 4, "rail=no", timeout=4): p.wait()  # punctual: they join, and give up
    need(time.time() < closes - call, "too slow"); time.sleep(3); need(saved(f.crowd("A", 20, 10, "rail=yes", "--lodge")) == 10, "no floor")
    sleep_until(closes + back - down - 2); f.stop("A/0", "A/1", "A/2"); time.sleep(2)
    groups = {"punctual, same device": f.crowd("A", 120, 4, "rail=no", "--lodge", timeout=200),
              "punctual, second device": [f.vote(f"A-{i}", "rail=no", "--lodge", wallet=None if control else f"second-{i}", timeout=200) for i in range(100, 112)]}
    if back < 0 and not control: groups["began after last call"] = f.crowd("A", 140, 12, "rail=no", "--lodge", timeout=200)
    sleep_until(closes + back); up = f.replicas["A"][dead:]; f.start(*up); need(wait_for(lambda: f.leader("A"), 15), "no leader"); since = time.time()
    print(f"A has a leader again {since - closes:+.1f} s from its closing time", flush=True)
    ends = {}
    for g in groups.values():
        for p in g: spawn(lambda p: (p.wait(), ends.__setitem__(p, time.time() - since)), p)
    seal = need(f.seal("A", "rail", 180), "no seal"); print(f"sealed {time.time() - closes:+.1f} s", brief(seal), flush=True)
    wait_for(lambda: len(ends) == sum(map(len, groups.values())), 45); wrong = []
    for name, g in groups.items():
        lost = [p for p in g if p.poll() != 0]; print(name, "lost", len(lost), "of", len(g), "; served after", sorted(round(ends[p]) for p in g if p.poll() == 0))
        if lost: wrong.append(f"{len(lost)} of {len(g)} ({name})"); print("   ", open(lost[0].wallet + ".out").read().replace("\n", " | ")[-500:])
    if wrong: return "these stayed, and slept through the close of an idle town: " + ", ".join(wrong)
repro(main)
