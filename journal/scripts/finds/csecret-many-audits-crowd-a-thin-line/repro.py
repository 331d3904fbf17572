"""300 voters answer twelve questions. From the close the town's replicas share 256 kbit/s to the other offices. The control has no limit."""
from fed import *
def main(binary, folder, control):
    town = dict(parent="LV", size=60); qs = [f"q{i}" for i in range(12)]; choices = dict.fromkeys(qs, "yes")
    f = Fed(binary, folder, {"LV": {}, "A": dict(town, size=310), "B": town, "C": town}); f.driver()
    f.freeze({q: dict(district="LV", opens=3, closes=35, paper_closes=45) for q in qs}, last_call=4, overtime=10, patience=1)
    f.boot(); sleep_until(f.t0 + 3.5); f.cast("A", 0, 150, choices); f.cast("A", 150, 150, choices, Lodge=True); sleep_until(f.t0 + 40)
    if not control:
        f.lag(f.replicas["A"], [r for r in f.servers if r[0] != "A"], .01, both=False); sh("tc qdisc add dev lag root tbf rate 256kbit burst 8k latency 400ms")
    if lacking := [q for q in qs if not f.seal("A", q, max(f.t0 + 45 + 240 - time.time(), 0))]:
        return f"{len(lacking)} questions have no seal after 240 s, in which the line carries their logs about twice"
repro(main)
