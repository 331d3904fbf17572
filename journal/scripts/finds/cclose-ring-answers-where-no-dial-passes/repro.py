"""The voters' path loses every packet of over MOST bytes. CONTROL=1: it loses all packets."""
import os, sys; sys.path.insert(0, os.environ["OPEN"] + "/lib")
from fed import *

MOST, CUT, CALL, LAST_CALL = int(os.environ.get("MOST", 56)), 30, 40, int(os.environ.get("LAST_CALL", 105))

def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = Fed(binary, folder, {"LV": {}, "A": dict(town, size=1000), "B": town, "C": town}); f.driver(); os.environ["MEMO"] = "1"
    # Each voter gets an address of her own
    sh("nft 'add chain ip t n { type nat hook postrouting priority 100; }; add rule ip t n ip saddr 10.2.0.1 snat to numgen inc mod 60000 offset 167968768'")
    f.freeze({"rail": dict(district="LV", opens=4, closes=CALL + LAST_CALL)}, batch=20, patience=1, last_call=LAST_CALL, overtime=120)
    def say(*words): print(f"{time.time() - f.t0:5.1f}s", *words, flush=True)
    closes = f.referenda["rail"]["closes"]; f.boot()
    def device(n, t, rtt): return dict(ID=f"A-{n}", Resident=f"A-{n}", RTT=rtt, Visits=[dict(At=f.t0 + t, Choices={"rail": "yes"}, Until=closes + 100)])
    # Voters come at four a second until just before last call
    times = [4.5 + i / 50 for i in range(25)] + [8 + i / 12 for i in range(12 * (CALL - 10))]
    drivers = [f.drive([device(n, t, .2) for n, t in enumerate(times)], again=False)]
    sleep_until(f.t0 + CUT + .1); most = 0 if control else MOST
    sh(f"nft 'add chain ip t m {{ type filter hook forward priority 1; }}; add rule ip t m ip saddr 10.2.0.1 meta length > {most} drop; add rule ip t m ip daddr 10.2.0.1 meta length > {most} drop'")
    say(f"10 s before last call, the voters' path begins to lose all packets of over {most} bytes")
    sleep_until(closes + 3); early = f.seal("A", "rail"); sh("nft flush chain ip t m"); say("the path is mended, 3 s after the closing time. A has", "sealed" if early else "not sealed")
    for p in drivers: p.wait()
    ends = collections.Counter(e["results"][0]["state"] for e in map(json.loads, open("voters.jsonl")) if e["ev"] == "end"); say("the voters, all punctual:", dict(ends))
    for r in f.replicas["A"]:
        for x in map(json.loads, open(r + ".log")):
            if "answered" in x or "sign" in x and x["sign"] != "the leader is new": say(r, {k: v for k, v in x.items() if k not in ("level", "replica")})
    seal = need(f.seal("A", "rail", 140), "no seal"); say({k: v for k, v in seal.items() if len(v) < 60})
    lost = ends["not saved"] - int(seal.get("not-served", 0))
    if lost > 5 and not int(seal.get("uncounted", "0").split()[0]) and not int(seal.get("cut-short", "0").split()[0]):
        return f"voters were stuck at the town when their only network failed, but it closed on time with no mark, and {lost} punctual voters who stayed are neither counted nor listed"

repro(main)
