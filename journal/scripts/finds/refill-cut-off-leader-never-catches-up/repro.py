"""A town's leader is cut off for a while, and comes back on a free link. README.md has the steps."""
import os, sys
sys.path.insert(0, __import__("os").environ["OPEN"] + "/lib")
from fed import *

VOTERS, WAIT, MODE = int(os.environ.get("VOTERS", 300)), int(os.environ.get("WAIT", 45)), os.environ.get("MODE", "whole")
PLURALITY = 'rule = "plurality"\nblank = []'


def main(binary, folder, control):
    f = Fed(binary, folder, {"LV": {}, "A": dict(parent="LV", size=VOTERS + 1000), "B": dict(parent="LV", size=100)}); f.driver(); os.environ["MEMO"] = "1"
    questions = {f"q{i}": dict(district="A", opens=6, closes=900, options=["yes", "no", *"cdefgh"], more=PLURALITY) for i in range(15)} | {"rail": dict(district="LV", opens=6, closes=900)}
    f.freeze(questions, batch=100, floor=20, patience=3, last_call=10, overtime=30)
    f.boot(); sleep_until(f.t0 + 6.5)
    own = f.replicas["A"]; outside = [r for r in f.servers if r not in own]
    old = need(f.leader("A"), "no leader"); rest = [r for r in own if r != old]
    gone = rest[0] if control else old
    def crowd(first, n, name):
        f.drive([dict(ID=f"A-{i}", Resident=f"A-{i}", Visits=[dict(At=time.time() + (i - first) / 100, Choices=dict.fromkeys(questions, "yes"), Until=time.time() + 120, Stay=True)]) for i in range(first, first + n)], name=name, again=False).wait()
    first = spawn(crowd, 0, 150, "first"); time.sleep(2)
    if MODE != "whole":
        f.cut([gone], outside)
        if not control: need(wait_for(lambda: f.leader("A") in rest, 20), "no handover")
    if MODE != "wipe": f.cut([gone], list(f.ip))
    first.join(); crowd(1000, VOTERS, "crowd")
    if MODE != "whole": f.cut([gone], outside, False)
    if MODE != "wipe": f.cut([gone], list(f.ip), False)
    else:
        time.sleep(3); gone = next(r for r in own if r not in (gone, f.leader("A"))); f.stop(gone); f.wipe(gone); f.start(gone)
    back, leader = time.time(), f.leader("A"); size = lambda r: os.path.getsize(r + "/data/log") if os.path.exists(r + "/data/log") else 0
    goal = f.status(leader)["applied"]; print(f"first leader {old}, now {leader}; {gone} lacks {(size(leader) - size(gone)) / 1e6:.1f} MB", flush=True)
    for n in itertools.count():
        if f.status(gone).get("applied", 0) >= goal: return print(f"{gone} caught up in {time.time() - back:.1f} s")
        if time.time() > back + WAIT: break
        if n % 10 == 0: print(f"{time.time() - back:4.0f} s: log {size(gone)} of {size(leader)}, applied {f.status(gone).get('applied')} of {goal}, healthz {f.get(gone, '/healthz')}", flush=True)
        time.sleep(.5)
    return f"{WAIT} s after all links were mended, on idle links, {gone} still lacks {(size(leader) - size(gone)) / 1e6:.1f} MB; its healthz says {f.get(gone, '/healthz')}"

repro(main)
