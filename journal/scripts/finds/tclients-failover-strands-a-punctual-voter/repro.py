"""A punctual voter is back after the deadline, and the leader dies while her ballot is on its way.
Another voter's own network was down over the deadline. The control leaves that other voter out."""
import os, sys
sys.path.insert(0, os.environ["OPEN"] + "/clients/lib")
from voters import *

def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    T, call = int(time.time()) + 135, 120
    f.freeze({"rail": dict(district="LV", opens=-60, more=f"deadline = {stamp(T)}")}, last_call=call, overtime=20); f.boot()
    f.cast("A", 0, 20, {"rail": "yes"}, Lodge=True); f.cut(["voters2"], f.servers)
    say(f, "she casts without a network", vote(f, "A-50", "rail=no", network="voters2", timeout=1)); need(time.time() < T - 122, "too slow a start")
    f.drive([dict(ID=f"A-{100 + i}", Resident=f"A-{100 + i}", Visits=[dict(At=T - 15 + i / 2, Choices={"rail": "yes"}, Lodge=True, Until=T + 60)]) for i in range(70)], again=False)
    sleep_until(T - 3); other = control or f.vote("A-51", "rail=yes", network="voters2")
    sleep_until(T + 10); f.cut(["voters2"], f.servers, on=False); need(control or other.wait() == 0, "the other voter was not served")
    f.lag(["voters2"], f.replicas["A"], .15); leader = f.leader("A"); sleep_until(T + 70)
    her = f.vote("A-50", "rail=no", "--lodge", network="voters2")
    while "Lodging" not in open(her.wallet + ".out").read(): need(her.poll() is None, "she did not lodge"); time.sleep(.005)
    f.stop(leader); f.start(leader); say(f, f"she has sent her ballot, and the leader restarts, {T + call - time.time():.0f} s before the closing time")
    say(f, "she is told", " | ".join(her.said().splitlines()))
    print({k: v for k, v in need(f.seal("A", "rail", 60), "no seal").items() if k in ("counts", "not-served", "uncounted", "cut-short", "interrupted")})
    if her.returncode: return "a punctual voter who was back on her own wallet, and stayed, is refused until the close"
repro(main)
