"""Does a town close by its hard stop?"""
from voters import *
MODE = os.environ.get("MODE", "uplink")
def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = Fed(binary, folder, {"LV": {}, "A": dict(town, replicas=int(os.environ.get("N", 3))), "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=3, closes=45)}, last_call=8, overtime=20)
    f.boot(); sleep_until(f.t0 + 3.5); f.cast("A", 0, 25, {"rail": "yes"}, Lodge=True)
    A = f.replicas["A"]; others = [r for r in f.servers if r not in A]; lead = f.leader("A"); x, y = [r for r in A if r != lead][:2]
    if MODE == "uplink":  # one follower restarts without its uplink, and later the other dies
        if not control: f.cut([x], others)
        f.stop(x); f.start(x); time.sleep(10); f.stop(y); time.sleep(3)
    if MODE == "late":  # all are down until after the hard stop, and only two come back
        sleep_until(f.t0 + 34); f.stop(*A); sleep_until(f.t0 + 68); f.start(x, y)
    if MODE == "lateup":  # the same, and one of the two has no uplink
        sleep_until(f.t0 + 34); f.stop(*A); f.cut([x], others); sleep_until(f.t0 + 68); f.start(x, y)
    if MODE == "newlead":  # a follower has no uplink, and the leader dies just before the hard stop
        f.cut([x], others); f.stop(x); f.start(x); sleep_until(f.t0 + 40); f.stop(lead)
    if MODE == "uplink": say(f, "a voter", vote(f, "A-100", "--lodge", "rail=yes", timeout=10))
    seal = f.seal("A", "rail", f.t0 + 105 - time.time()); say(f, "seal", str(seal and {k: v for k, v in seal.items() if not re.fullmatch("[0-9a-f]{64}", v)}))
    for r in A: print(r, f.get(r, "/healthz"), '"msg":"closed"' in open(r + ".log").read())
    if not seal: return "no seal 40 s after the hard stop"
repro(main)
