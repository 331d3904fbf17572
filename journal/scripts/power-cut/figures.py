"""figures.py FOLDER CUT BACK DARK...: prints a run's figures. FOLDER has report.json, and a numbered folder with each machine's results."""
import json
import re
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

folder, cut, back, dark = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), set(map(int, sys.argv[4:]))
LAST_ARRIVAL, NEVER = 180, 9999
report = json.loads((folder / "report.json").read_text()) if (folder / "report.json").exists() else None
machines = sorted((path for path in folder.iterdir() if path.name.isdigit()), key=lambda path: int(path.name))
logs = {int(m.name): (m / "replicas.log").read_text(errors="replace").splitlines() for m in machines if (m / "replicas.log").exists()}
seats: dict[str, set[int]] = defaultdict(set)
for machine, lines in logs.items():
    for line in lines:
        seats[re.split(r"[-. ]", line, maxsplit=1)[0]].add(machine)
towns: dict[str, dict[str, Counter[str]]] = defaultdict(lambda: defaultdict(Counter))
for digest in folder.glob("*/digest.json"):
    for town, found in json.loads(digest.read_text()).items():
        for what, count in found["counts"].items():
            towns[town][what].update(count)
round_trips: dict[int, list[tuple[int, float]]] = defaultdict(list)
for path in folder.glob("*/samples.jsonl"):
    for sample in (json.loads(line) for line in path.open() if "round_trips" in line):
        for machine, trip in enumerate(sample["round_trips"]):
            round_trips[machine].append((sample["at"], trip))


def lost(town: str) -> int:
    return len(seats[town] & dark)


def added(what: str, names: list[str]) -> Counter[str]:
    return sum((towns[town][what] for town in names), Counter())


def within(count: Counter[str], start: int, seconds: int = 10) -> int:
    return sum(count[str(second)] for second in range(start, start + seconds))


def percentile(waits: Counter[str], share: float) -> int:
    left = share * waits.total()
    for wait in sorted(waits, key=int):
        left -= waits[wait]
        if left <= 0:
            return int(wait)
    return 0


def print_report(r: dict[str, Any]) -> None:
    print("ended", r["ended"], "| violations", len(r["violations"] or []), "| counted", r["counted"], "| total_s", r["total_s"])
    print({name: r["voters"][name] for name in ("arrived", "voted_share", "stranded", "unserved", "uncounted", "lost", "unanswered")})
    print("service_s", r["service_s"], "| could not count", len(r["could_not_count"] or []), "| proofs", r["proofs"]["verified"])
    for line in (r["violations"] or [])[:5] + (r["problems"] or [])[:3]:
        print("  !", line[:260])
    for phase in r["timeline"]["phases"]:
        print(f"  {phase['name']:20}", *(f"{phase['offices'][k]:7.2f}" for k in ("p50", "p90", "last")), "|",
              *(f"{phase['spent'][k]:4.0%}" for k in ("computing", "kernel", "others", "disk", "idle", "stolen")))
    offices = r["timeline"]["offices"]
    mixes = [o["steps"]["mixed"] - o["steps"]["closed"] for o in offices if {"mixed", "closed"} <= o["steps"].keys()]
    print(f"from a town's own close to its last mix: median {statistics.median(mixes or [0]):.2f} s")
    print("elections", sum(len(office["terms"]) - 1 for office in offices))
    for office in sorted((o for o in offices if o["office"] in towns), key=lambda o: -o["steps"].get("closed", NEVER))[:6]:
        print("  closed late:", office["office"], office["machines"], office["voters"], office["steps"].get("closed"),
              *(f"{i['cause']} {i['from']:.0f}-{i['to']:.0f}" for i in office.get("interruptions", [])[-6:]))
    again = [min((at for at in o["terms"].values() if at > back), default=NEVER) - back for o in offices if lost(o["office"]) > 1]
    print("a leader again, where the majority was lost:", sorted(round(at, 1) for at in again))


def print_service() -> None:
    everybody, kept = list(towns), [town for town in towns if lost(town) < 2]
    columns = {what: added(what, everybody) for what in ("came", "served", "slow", "dials", "retrying", "voided", "lodging")}
    city = max(towns, key=lambda town: towns[town]["came"].total())
    columns |= {"kept came": added("came", kept), "kept got": added("served", kept), "city came": towns[city]["came"], "city got": towns[city]["served"]}
    print("from s", *(f"{what:>9}" for what in columns))
    for start in range(20, 600, 10):
        if start < LAST_ARRIVAL or within(columns["served"], start) > 200:
            print(f"{start:6}", *(f"{within(count, start):9}" for count in columns.values()))
    for name in ("served", "kept got"):
        before = within(columns[name], cut - 20, 20) / 2
        worst, start = min((within(columns[name], start), start) for start in range(cut, LAST_ARRIVAL - 9))
        print(f"{name}: {before:.0f} in ten seconds before the cut; the worst are from {start} s, with {worst / max(before, 1):.0%}")
    print("with a receipt", columns["served"].total(), "of", columns["came"].total(), "who had ended; unserved", added("unserved", everybody).most_common(6))
    print("retries", added("why", everybody).most_common(6))
    for label, names in [("kept a majority", kept)] + [(f"lost {n}", [town for town in towns if lost(town) == n]) for n in range(3)]:
        waits = added("waits", names)
        print(f"{label}: {len(names)} towns, {waits.total()} voters, who could leave after", *(percentile(waits, s) for s in (0.5, 0.9, 0.99)))
    again = [min((int(at) for at in towns[town]["left"] if int(at) >= back), default=NEVER) + 1 - back for town in towns if lost(town) > 1]
    print("a voter is served again, where the majority was lost:", sorted(again))
    for town in sorted(kept, key=lambda town: -towns[town]["slow"].total())[:6]:
        print("  slow:", town, sorted(seats[town]), towns[town]["slow"].total(), "of", towns[town]["came"].total(), "served:",
              *(within(towns[town]["served"], start) for start in range(30, 260, 10)))


def samples_of(machine: Path) -> list[dict[str, Any]]:
    lines = (machine / "samples.jsonl").read_text().splitlines()
    return [sample for line in lines if line.endswith("}") and "cpu" in (sample := json.loads(line))]


def packets(machine: int, start: float, end: float, *names: str) -> tuple[int, float]:
    """Returns by how much some counters grew, and in how many seconds."""
    span = [s for s in samples[machine] if start <= s["at"] <= end + 1]
    if len(span) < 2:
        return 0, 1
    return sum(span[-1]["counted"][name][0] - span[0]["counted"][name][0] for name in names), span[-1]["at"] - span[0]["at"]


def idle_and_stolen(machine: int, start: float, end: float) -> tuple[float, float]:
    span = [s["cpu"] for s in samples[machine] if start <= s["at"] <= end + 1]
    if len(span) < 2:
        return 0, 0
    ticks = [last - first for first, last in zip(span[0], span[-1])]
    return (ticks[3] + ticks[4]) / sum(ticks), ticks[7] / sum(ticks)


def print_machines() -> None:
    print("thousands of packets a second with servers, with voters, and of voters' dials; the median round trip in s; % idle; % stolen")
    spans = [(40, cut), (cut, cut + 20), (cut + 20, back), (back, back + 20), (back + 20, LAST_ARRIVAL), (190, 230)]
    print("  ", " | ".join(f"{f'{start} to {end} s':28}" for start, end in spans))
    for machine in samples:
        cells = []
        for start, end in spans:
            grown = (packets(machine, start, end, "input_" + kind, "output_" + kind) for kind in ("servers", "voters", "voters_dials"))
            trip = statistics.median([trip for at, trip in round_trips[machine] if start <= at <= end] or [0])
            idle, stolen = idle_and_stolen(machine, start, end)
            rates = "{:3.0f} {:3.0f} {:4.1f}".format(*(count / seconds / 1000 for count, seconds in grown))
            cells.append(f"{rates} q{trip:.2f} i{100 * idle:<3.0f} s{100 * stolen:<3.0f}")
        print(f"{machine:2}", " | ".join(cells))


def print_costs() -> None:
    """Packets are counted where they arrive, since a sender hands several to the kernel as one."""
    def arrived(start: float, end: float) -> int:
        return sum(packets(machine, start, end, "input_servers", "input_voters")[0] for machine in samples)

    came = added("came", list(towns))
    end = report["total_s"] + report["timeline"]["phases"][2]["origin_s"] if report else NEVER
    print(f"packets for a voter: {arrived(40, 58) / within(came, 40, 18):.0f} before the cut, {arrived(0, end) / came.total():.0f} until the total")
    stolen = [idle_and_stolen(machine, 30, LAST_ARRIVAL)[1] for machine in logs]
    print(f"stolen from the servers in the rush: {statistics.mean(stolen):.0%}, at most {max(stolen):.0%}; over 30% from {sum(s > 0.3 for s in stolen)}")
    warnings = (re.search(r'"level":"(?:WARN|ERROR)","msg":"([^"]{0,36})', line) for lines in logs.values() for line in lines)
    print(Counter(warning[1] for warning in warnings if warning).most_common(10))


samples = {int(machine.name): samples_of(machine) for machine in machines}
if report:
    print_report(report)
print_service()
print_machines()
print_costs()
