"""scenario.py CHECKOUT OUT REGIONS [room]: writes run.json and run.csv, which are some of Lanvale's regions at their share of the peak.

REGIONS is a list such as R02,R05,R08,R11, which is a third of the federation.
"""
import csv
import json
import sys
from pathlib import Path

scenarios, out, regions = Path(sys.argv[1], "scenarios"), Path(sys.argv[2]), set(sys.argv[3].split(","))
has_room = "room" in sys.argv[4:]
rows = list(csv.DictReader((scenarios / "lanvale.csv").open()))
parent = {row["id"]: row["parent"] for row in rows}


def is_kept(office: str) -> bool:
    return office in regions or office != "LV" and is_kept(parent[office])


def residents(offices: list[dict[str, str]]) -> int:
    return sum(int(row["electorate"] or 0) for row in offices)


kept = [row for row in rows if row["id"] == "LV" or is_kept(row["id"])]
with (out / "run.csv").open("w") as file:
    writer = csv.DictWriter(file, rows[0].keys(), lineterminator="\n")
    writer.writeheader()
    writer.writerows(kept)

share = residents(kept) / residents(rows)
s = json.loads((scenarios / "lanvale-cut.json").read_text())
s["offices"], s["faults"] = "run.csv", []
last_call, overtime = (240, 60) if has_room else (8, 120)
if has_room:
    s["waiting_room"] = {}
s["referenda"] = [q | {"closes_s": 180 + last_call} for q in s["referenda"] if q["district"] == "LV" or is_kept(q["district"])]
s["arrivals"] = [[at, round(rate * share)] for at, rate in [(0, 3000), (30, 30000), (180, 30000)]]
s["mixing"] = {"batch": 100, "floor": 30, "patience_s": 10, "last_call_s": last_call, "overtime_s": overtime}
s["auditors"] = {"proofs": 375_000 * len(regions), "concurrency": 80 * len(regions)}
(out / "run.json").write_text(json.dumps(s) + "\n")
print(len(kept), "offices,", residents(kept), "residents,", s["arrivals"][-1][1], "voters a second")
