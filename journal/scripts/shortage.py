"""Plays a power cut or slow machines on the harness's rack, and sums the run up in three lines. journal/full-links.md has the results.

    OPEN=HARNESS SOURCE=CHECKOUT python3 shortage.py BINARY FOLDER [name=value ...]

The names are those of the rack. With slow=0+1, those machines have only the share slow_to of their packets from cut_at on, for cut_for seconds.
"""
import collections, datetime, glob, json, os, re, sys
sys.path.insert(0, os.environ["OPEN"] + "/limits/lib")
from rack import Rack, enter, parse, sleep_until, spawn


def machines(text): return [int(m) for m in str(text).split("+") if m != ""]


class Shortage(Rack):
    def faults(s):
        def slow():
            for at, share in ((s.o["cut_at"], s.o["slow_to"]), (s.o["cut_at"] + s.o["cut_for"], 1)):
                sleep_until(s.t0 + at)
                for m in machines(s.o["slow"]): s.limit(m, share * s.o["packets"])
        super().faults(); spawn(slow)


def summarize(o):
    cut, back, t0, last = o["cut_at"], o["cut_at"] + o["cut_for"], int(open("t0").read()), o["closes"] - o["last_call"]
    records = [json.loads(line) for path in glob.glob("logs/*.jsonl") for line in open(path)]
    names = next(r["start"]["offices"] for r in records if "start" in r)
    lost, said, closed, broke = collections.Counter(), collections.Counter(), {}, 0
    for path in glob.glob("logs/*@*.log"):
        office = os.path.basename(path).split(".")[0]; lost[office] += int(path[:-4].split("@")[1]) in machines(o["dark"])
        for e in (json.loads(line) for line in open(path) if line.startswith("{") and line.endswith("}\n")):
            at = datetime.datetime.fromisoformat(re.sub(r"(\.\d{6})\d*", r"\1", e["time"]).replace("Z", "+00:00")).timestamp() - t0
            if at < 0: continue
            said[e["msg"]] += 1
            broke += e["msg"] == "link down" and bool(re.search("not answer|timeout", e["cause"])) and (o["dark"] == "" or at > back + 6)
            if e["msg"] == "closed" and e["referendum"] == "q-lv": closed[office] = min(closed.get(office, at), at)
    served, kept, again, waits, stayed, unserved = collections.Counter(), collections.Counter(), {}, [], 0, 0
    for v in (r["voter"] for r in records if "voter" in r and r["voter"]["kind"] == "honest"):
        office, events = names[v["office"]], v["events"] or []
        at = max((e["at"] for e in events if e["what"] == "receipt"), default=None)
        if at: served[int(at)] += 1; kept[int(at)] += lost[office] < 2
        if at and at > back and lost[office] >= 2: again[office] = min(again.get(office, at), at)
        if not any(e["what"] == "vanished" for e in events):
            stayed, unserved = stayed + 1, unserved + (not at)
            if lost[office] < 2: waits.append(at - v["arrival"] if at else float("inf"))
    ten = lambda counts, start: sum(counts[t] for t in range(start, start + 10))
    towns = [n for n in names if n[0] == "M"]; waits.sort()
    due = 10 * o["rate"] * sum(lost[n] < 2 for n in towns) / len(towns)  # to the towns that keep a majority
    total = min((r["seal"]["at"] for r in records if "seal" in r and names[r["seal"]["office"]] == "LV"), default=float("inf"))
    print("served in each 10 s:", *(ten(served, t) for t in range(0, max(served) + 1, 10)))
    print(f"unserved {unserved}/{stayed}; kept towns: worst 10 s {min(ten(kept, t) for t in range(max(cut, 25), last - 9)) / due:.0%},"
          f" p50 {waits[len(waits) // 2]:.1f}, p99 {waits[len(waits) * 99 // 100]:.1f}; others back after {sorted(round(at - back) for at in again.values())}")
    print(f"{len(closed)} closed, last +{max(closed.values(), default=0) - o['closes']:.0f}; total +{total - o['closes']:.0f};"
          f" handovers {sum(n for m, n in said.items() if 'hands over' in m)}; leaders {said['the office has a leader']}; broken links {broke}")


if __name__ == "__main__":
    enter()
    defaults = dict(closes=80, overtime=40, ramp=10, packets=9000, cut_at=25, cut_for=30, patience=50, lead=10, slow="", slow_to=.4)
    rack = Shortage(os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2]), **defaults | parse(sys.argv[3:]))
    rack.run(); summarize(rack.o); sys.stdout.flush(); os._exit(0)
