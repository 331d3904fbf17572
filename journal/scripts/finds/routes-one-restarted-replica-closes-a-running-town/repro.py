"""The clocks of A's three keepers jump an hour ahead, and A rightly goes on. Then a single follower of A restarts while it has no route to its leader,
and the leader is paused for 4 s. Two of A's replicas never restart. CASE=two: no cut; the leader and a follower restart. CONTROL=1: nobody restarts."""
from fed import *
from clocks import set_clock
def main(binary, folder, control):
    f = Fed(binary, folder, {"LV": {}, **{o: dict(parent="LV", size=100) for o in "ABC"}})
    f.freeze({"rail": dict(district="LV", opens=6, closes=900)}, last_call=4, overtime=10); f.boot(); R = f.replicas; sleep_until(f.t0 + 7)
    for r in R["LV"] + R["B"] + R["C"]: set_clock(f.procs[r], 3600)
    def phases(): time.sleep(5); return [(f.status(r).get("referenda") or [{}])[0].get("phase") for r in R["A"]]
    need(phases() == ["open"] * 3, "A is not open")
    for i in range(6):
        l = need(wait_for(lambda: f.leader("A"), 10), "no leader"); x = [r for r in R["A"] if r != l][i % 2]
        if os.environ.get("CASE") == "two": f.stop(x, l); f.start(x, l)
        else:
            f.cut([l], [x])
            if not control: f.stop(x); f.start(x)
            time.sleep(4); f.pause(l); time.sleep(4); f.cut([l], [x], on=False); f.pause(l, on=False)
        print("try", i + 1, x, "restarted;", now := phases(), "and", f.leader("A"), "leads")
        if "sealed" in now: return f"A has closed and sealed {f.t0 + 900 - time.time():.0f} s early, although its own clocks were right and the office never stopped"
repro(main)
