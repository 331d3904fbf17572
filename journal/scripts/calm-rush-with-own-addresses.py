# A rush ends 10 s before last call with a voter who loses her signal for good. All have addresses of their own, and nothing else fails.
# The town must ring back, and close on time with no mark. AHEAD is how long before that loss she begins.
import os, sys; sys.path.insert(0, os.environ["OPEN"] + "/lib")
from fed import *

CUT, CALL, LAST_CALL, AHEAD = 30, 40, 105, float(os.environ.get("AHEAD", 2))
NETWORKS.update(phone="10.2.1.1")


def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = Fed(binary, folder, {"LV": {}, "A": dict(town, size=1000), "B": town, "C": town}); f.driver(); os.environ["MEMO"] = "1"
    sh("nft 'add chain ip t n { type nat hook postrouting priority 100; }; add rule ip t n ip saddr 10.2.0.1 snat to numgen inc mod 60000 offset 167968768'")
    f.freeze({"rail": dict(district="LV", opens=4, closes=CALL + LAST_CALL)}, batch=20, patience=1, last_call=LAST_CALL, overtime=20)
    closes = f.referenda["rail"]["closes"]; f.boot()
    def device(n, t, rtt): return dict(ID=f"A-{n}", Resident=f"A-{n}", RTT=rtt, Visits=[dict(At=f.t0 + t, Choices={"rail": "yes"}, Until=closes)])
    times = [4.5 + i / 50 for i in range(25)] + [8 + i / 6 for i in range(6 * (CUT - 11))]
    f.drive([device(n, t, .05) for n, t in enumerate(times)], again=False)
    f.drive([device(900, CUT - AHEAD, .5)], "phone", again=False)
    sleep_until(f.t0 + CUT); f.cut(["phone"], f.servers)
    sleep_until(closes); seal = need(f.seal("A", "rail", 40), "no seal"); print({k: v for k, v in seal.items() if len(v) < 60})
    need(any('"answered"' in line or "stopped" in line for r in f.replicas["A"] for line in open(r + ".log")), "her packets were not found stopped")
    if "cut-short" in seal: return "a calm town has a mark"

repro(main)
