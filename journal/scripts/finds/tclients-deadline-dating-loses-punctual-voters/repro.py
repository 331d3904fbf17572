"""Two voters cast two minutes before the deadline without a network, and are back on the same wallet before the closing time.
One then reaches only one replica, and the other has a slow line. The control has the same hours and faults, and names the hours by `closes`."""
import os, sys
sys.path.insert(0, os.environ["OPEN"] + "/clients/lib")
from voters import *

def main(binary, folder, control):
    town = dict(parent="LV", size=100)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    T, call = int(time.time()) + 140, 50
    f.freeze({"rail": dict(district="LV", opens=-60, more=f"closes = {stamp(T + call)}" if control else f"deadline = {stamp(T)}")}, last_call=call, overtime=20); f.boot()
    for o in "AB": f.cast(o, 0, 20, {"rail": "yes"}, Lodge=True)
    f.cut(["voters2"], f.servers)
    together(*[lambda who=who: vote(f, who, "rail=no", network="voters2", timeout=1) for who in ("A-50", "B-50")]); need(time.time() < T - 122, "too slow a start")
    f.cut(["voters2"], f.servers, on=False); f.cut(["voters2"], ["A/1", "A/2"]); f.lag(["voters2"], f.replicas["B"], .7)
    def back(what, who, at): sleep_until(at); return what * bool(say(f, f"{what}, back {T + call - at} s before the closing time", vote(f, who, "rail=no", network="voters2", timeout=90)).returncode)
    lost = together(lambda: back("a voter who reaches only the leader", "A-50", T + 10), lambda: back("a voter with a round trip of 1.4 s", "B-50", T + call - 20))
    for o in "AB": print(o, {k: v for k, v in need(f.seal(o, "rail", 60), "no seal").items() if k in ("counts", "not-served", "uncounted", "cut-short", "interrupted")})
    if any(lost): return "punctual, back in time on the same wallet, and refused: " + " and ".join(filter(None, lost))
repro(main)
