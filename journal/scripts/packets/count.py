"""count.py OUT [FROM UNTIL]: prints a voter's packets and messages in a run of record.py. A packet between servers is sent and taken, and so counts twice."""
import sys
from collections import Counter
from pathlib import Path

out = Path(sys.argv[1])
opening = float((out / "opening").read_text())
begin, end = (opening + float(at) for at in sys.argv[2:4] or (12, 48))
KINDS = {0: "sign", 1: "replica", 2: "cosign", 3: "door", 4: "from relay", 5: "to relay", 8: "presence", 19: "log", 20: "keeper", 21: "to holder",
         22: "from holder", 25: "copy", 30: "among holders"}
links, messages, sizes, packets, voters = {}, Counter(), Counter(), Counter(), 0


def topic(kind: int, body: bytes) -> object:
    if kind == 1 and body[1] == 1:  # Raft's type is the first field behind the header
        return next((f"raft {body[i + 1]}" for i in range(60, len(body) - 4) if body[i] == 8 and body[i + 2] == 16 and body[i + 4] == 24), "raft")
    if kind == 3:
        return body[13]
    return body[:1].hex() if kind in (0, 8) else "" if kind == 2 else body[1:2].hex()


for line in (out / "messages").open():
    if len(fields := line.split()) != 7:
        continue
    at, near, far, link, kind, size, body = fields
    kind, body = int(kind), bytes.fromhex(body[:-1])
    links[near, far] = links[far, near] = link
    if begin <= int(at) / 1e6 < end:
        name = (link, "close" if kind == 8 else f"frame {body[0]}") if "voter" in link else (link, f"{KINDS.get(kind, kind)} {topic(kind, body)}")
        messages[name] += 1
        sizes[name] += int(size)
        voters += name in (("to-voter", "frame 20"), ("to-voter", "frame 27"))
for line in (out / "packets").open():
    at, source, target, ttl, flags, size = line.split()
    if begin <= float(at) < end:
        link, size = links.get((source, target), "other"), int(size)
        if "voter" in link or link == "other" and ttl != "255":
            link = "to voter" if int(source.split(":")[1]) < 32768 else "from voter"
        packets[link, "full" if size >= 1200 else "short" if size else "open or close" if int(flags) & 7 else "bare"] += 1

print(f"{voters} voters, {voters / (end - begin):.0f} a second")
for name in sorted(messages):
    if messages[name] >= voters / 200:
        print(f"{name[0]:13} {name[1]:20} {messages[name] / voters:6.2f} messages of {sizes[name] // messages[name]:6} bytes, {sizes[name] / voters / 1208:5.2f} full packets")
total = 0
for link in sorted({link for link, _ in packets}):
    each = {shape: packets[link, shape] / voters for shape in ("full", "short", "bare", "open or close")}
    total += (weighed := sum(each.values()) * (1 if "voter" in link else 2))
    print(f"{link:13}", *(f"{shape} {n:5.2f} " for shape, n in each.items()), f"counts as {weighed:5.1f}")
print(f"in all {total:.1f}")
