"""CONTROL=1: nobody votes from a home line. CONTROL=own: the carrier gives each of its voters an address of her own, and all else is the same."""
import os, sys; sys.path.insert(0, os.environ["OPEN"] + "/lib")
from fed import *

HOMES, CUT, CALL, LAST_CALL = 20, 30, 40, int(os.environ.get("LAST_CALL", 105))
NETWORKS.update({f"home{i}": f"10.2.1.{i + 1}" for i in range(HOMES)})

def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = Fed(binary, folder, {"LV": {}, "A": dict(town, size=1000), "B": town, "C": town}); f.driver(); os.environ["MEMO"] = "1"
    if os.environ.get("CONTROL") == "own":
        sh("nft 'add chain ip t n { type nat hook postrouting priority 100; }; add rule ip t n ip saddr 10.2.0.1 snat to numgen inc mod 60000 offset 167968768'")
    f.freeze({"rail": dict(district="LV", opens=4, closes=CALL + LAST_CALL)}, batch=20, patience=1, last_call=LAST_CALL, overtime=120)
    def say(*words): print(f"{time.time() - f.t0:5.1f}s", *words, flush=True)
    closes = f.referenda["rail"]["closes"]; f.boot()
    def device(n, t, rtt): return dict(ID=f"A-{n}", Resident=f"A-{n}", RTT=rtt, Visits=[dict(At=f.t0 + t, Choices={"rail": "yes"}, Until=closes + 100)])
    # Four voters in five use a mobile carrier, whose NAT gives them all one address. They come at four a second until just before last call
    times = [4.5 + i / 50 for i in range(25)] + [8 + i / 4 for i in range(4 * (CALL - 10))]
    drivers = [f.drive([device(n, t, .1) for n, t in enumerate(times)], again=False)]
    for i in range(0 if control else HOMES): drivers.append(f.drive([device(500 + i, CUT - 1.5 - i, 0)], f"home{i}", again=False))  # all are done before the outage
    sleep_until(f.t0 + CUT + .1); f.cut(["voters"], f.servers); say("the carrier fails, 10 s before last call")
    sleep_until(closes + 3); early = f.seal("A", "rail"); f.cut(["voters"], f.servers, on=False); say("the carrier is back, 3 s after the closing time. A has", "sealed" if early else "not sealed")
    for p in drivers: p.wait()
    ends = collections.Counter(e["results"][0]["state"] for e in map(json.loads, open("voters.jsonl")) if e["ev"] == "end"); say("the carrier's voters, all punctual:", dict(ends))
    for r in f.replicas["A"]:
        for x in map(json.loads, open(r + ".log")):
            if "answered" in x or "sign" in x and x["sign"] != "the leader is new": say(r, {k: v for k, v in x.items() if k not in ("level", "replica")})
    seal = need(f.seal("A", "rail", 140), "no seal"); say({k: v for k, v in seal.items() if len(v) < 60})
    lost = ends["not saved"] - int(seal.get("not-served", 0))
    if lost > 5 and not int(seal.get("uncounted", "0").split()[0]) and not int(seal.get("cut-short", "0").split()[0]):
        return f"the town saw the outage of the network of four voters in five, closed on time with no mark, and {lost} punctual voters who stayed are neither counted nor listed"

repro(main)
