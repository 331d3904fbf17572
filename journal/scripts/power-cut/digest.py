"""digest.py HISTORY: prints, for each office, what its voters met in each second, how long they waited, and its slowest voters' stories."""
import json
import math
import re
import sys
from collections import Counter, defaultdict
from typing import Any

NEVER = 9999
offices: dict[int, dict[str, Counter[Any]]] = defaultdict(lambda: defaultdict(Counter))
slowest: dict[int, list[tuple[float, str]]] = defaultdict(list)
names: list[str] = []


def story(voter: dict[str, Any]) -> str:
    steps = [f"{e['at']:.1f} {e['what']} {e.get('server', ['', ''])[1]} {e.get('detail', '')[-40:]}".strip() for e in voter["events"] or []]
    if len(steps) > 40:
        steps[20:-20] = ["..."]
    return f"came {voter['arrival']:.1f}, browser {voter.get('browser', False)}, {voter.get('dials', 0)} dials: " + "; ".join(steps)


def add(voter: dict[str, Any]) -> None:
    count, events, came = offices[voter["office"]], voter["events"] or [], voter["arrival"]
    receipts = [e["at"] for e in events if e["what"] == "receipt"]
    may_leave = [e["at"] for e in events if e["what"] == "held"] or receipts
    count["came"][int(came)] += 1
    count["dials"][int(came // 10 * 10)] += voter.get("dials", 0)
    if receipts:
        count["served"][int(max(receipts))] += 1
    if may_leave:
        count["left"][int(max(may_leave))] += 1
    for e in events:
        if e["what"] in ("retrying", "voided", "left_out", "invited", "lodging", "joined"):
            count[e["what"]][int(e["at"] // 10 * 10)] += 1
        if e["what"] == "retrying":
            count["why"][re.sub(r"[0-9]+", "N", e.get("detail", ""))[-50:]] += 1
    if any(e["what"] == "vanished" for e in events):
        return
    wait = max(may_leave) - came if may_leave else NEVER
    count["waits"][math.ceil(wait)] += 1
    count["slow"][int(came // 10 * 10)] += wait > 20
    if not receipts:
        count["unserved"][f"{events[-1]['what']} {events[-1].get('detail', '')[:40]}" if events else "nothing"] += 1
    if wait > 20:
        stories = slowest[voter["office"]]
        stories.append((wait, story(voter)))
        stories.sort(reverse=True)
        del stories[4:]


for line in open(sys.argv[1]):
    if not line.endswith("\n"):
        break
    record = json.loads(line)
    names = record.get("start", {}).get("offices", names)
    if record.get("voter", {}).get("kind") == "honest":
        add(record["voter"])
print(json.dumps({names[office]: {"counts": count, "stories": slowest[office]} for office, count in offices.items()}))
