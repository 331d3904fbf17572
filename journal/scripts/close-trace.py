"""Prints the steps of each town's close in q-lv, from the logs of a rehearsal with the program of close-trace.sh.

usage: close-trace.py DIR    Times are in seconds after the first town's close."""
import collections, datetime, glob, json, os, sys

events = []
for path in glob.glob(sys.argv[1] + "/replicas/*.log"):
    for line in open(path, errors="replace"):
        try: e = json.loads(line)
        except ValueError: continue
        e["at"], e["office"] = datetime.datetime.fromisoformat(e["time"]).timestamp(), os.path.basename(path).split(".")[0]
        events.append(e)
events.sort(key=lambda e: e["at"])
zero = next(e["at"] for e in events if e["msg"] == "closed")
end = next(e["at"] for e in events if e["msg"] == "sealed" and e["office"] == "LV")
events = [e for e in events if zero <= e["at"] <= end]

TO_HOLDER, FROM_HOLDER = 21, 22
sent = {(TO_HOLDER, 6): "cut signed", (TO_HOLDER, 7): "shown", (TO_HOLDER, 8): "cut recorded", (FROM_HOLDER, 8): "holder mixed", (TO_HOLDER, 3): "sum signed"}
order = ["closed", "cut signed", "shown", "cut recorded", "holder mixed", "mixed", "sum signed", "recorded", "released", "counted", "sealed"]
towns = collections.defaultdict(dict)
for e in events:
    if e["msg"] == "sent" and (e["kind"], e["topic"]) in sent and e["lane"] == 0:
        towns[e["to"].split("/")[0] if e["kind"] == FROM_HOLDER else e["office"]].setdefault(sent[e["kind"], e["topic"]], e["at"] - zero)
    elif e["msg"] in order and e.get("referendum") == "q-lv":
        towns[e["office"]].setdefault(e["msg"], e["at"] - zero)
whole = {town: steps for town, steps in towns.items() if len(steps) == len(order)}
last = sorted(whole, key=lambda town: -whole[town]["recorded"])[:3]
print(f"total {end - zero:.2f}; {len(whole)} towns; step: half, 90%, last | own time: half, 90% |", *last)
for before, step in zip([None] + order, order):
    at, own = sorted(s[step] for s in whole.values()), sorted(s[step] - s.get(before, 0) for s in whole.values())
    half, most = len(at) // 2, len(at) * 9 // 10
    print(f"{step:13}{at[half]:.2f} {at[most]:.2f} {at[-1]:.2f} | {own[half]:.2f} {own[most]:.2f} |", *(f"{whole[t][step]:.2f}" for t in last))

each = lambda count: round(count / sum("closed" in steps for steps in towns.values()), 1)
messages = collections.Counter(f'{e["kind"]}.{e["topic"]}' if e["kind"] >= 20 else str(e["kind"]) for e in events if e["msg"] == "sent")
print("for each town: messages", each(messages.total()), *(f"{kind}={each(n)}" for kind, n in messages.most_common(16)))
dials = collections.Counter(("bulk" if e["bulk"] else "plain") + (" within" if e["to"].startswith(e["office"] + "/") else "") for e in events if e["msg"] == "dial")
print("dials", {kind: each(n) for kind, n in dials.items()})
print(collections.Counter(e["msg"][:40] for e in events if e["msg"] not in order + ["sent", "dial"]).most_common(4))
