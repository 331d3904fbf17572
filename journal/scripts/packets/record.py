"""record.py CHECKOUT BINARY OUT: plays every twelfth town of rush.json, each at its own rate, and records all packets from 12 to 48 s.

MTU, if it is set, is that between servers. Run it in network and process namespaces of its own: unshare -npf --mount-proc --kill-child python3 record.py ...
"""
import csv
import json
import os
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

scenarios, binary, out = Path(sys.argv[1], "scenarios"), sys.argv[2], Path(sys.argv[3])
out.mkdir(parents=True)
rows = list(csv.DictReader((scenarios / "region.csv").open()))
towns = [row for row in rows if row["electorate"]]
chosen = [town | {"parent": "P001"} for town in towns[3::12]]
with (out / "slice.csv").open("w") as file:
    writer = csv.DictWriter(file, rows[0].keys())
    writer.writeheader()
    writer.writerows(rows[:3] + chosen)
share = sum(int(t["electorate"]) for t in chosen) / sum(int(t["electorate"]) for t in towns)
s = json.loads((scenarios / "rush.json").read_text())
s |= {"offices": "slice.csv", "referenda": s["referenda"][:1] + [s["referenda"][4] | {"district": chosen[0]["id"]}, s["referenda"][5] | {"district": chosen[1]["id"]}],
      "arrivals": [[0, 500 * share], [4, 2500 * share], [50, 2500 * share]]}
(out / "slice.json").write_text(json.dumps(s))

subprocess.run(f"ip link set lo mtu {os.environ.get('MTU', 1260)} gso_max_segs 1 up".split(), check=True)
subprocess.run("ip route add local 127.200.0.0/16 dev lo table local mtu 1260 advmss 1220".split(), check=True)  # the voters
subprocess.run(f"tc qdisc add dev lo root tbf rate 900mbit burst {max(3000, int(os.environ.get('MTU', 0)) + 100)} limit 50000000".split(), check=True)  # a burst then arrives packet by packet
tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
tap.setsockopt(socket.SOL_SOCKET, 33, 512 << 20)  # SO_RCVBUFFORCE
tap.settimeout(120)
subprocess.Popen([binary, "rehearse", out / "slice.json", "--dir", out / "run", *sys.argv[4:]], env=os.environ | {"TALLY": str(out / "messages")},
                 stdout=(out / "log").open("w"), stderr=subprocess.STDOUT)
opening, hellos = None, 0
with (out / "packets").open("w") as file:
    while not opening or time.time() < opening + 48:
        p = tap.recv(100)
        length, ttl, source, target, offset, flags = struct.unpack_from("!2xH4xB11xHH8xBB", p)
        size = length - 20 - (offset >> 4) * 4
        if not opening and ttl < 255 and size > 1000 and source > 32767 and (hellos := hellos + 1) == 20:
            opening = time.time() + 5  # browsers enquire so long before they arrive
        file.write(f"{time.time():.4f} {socket.inet_ntoa(p[12:16])}:{source} {socket.inet_ntoa(p[16:20])}:{target} {ttl} {flags} {size}\n")
(out / "opening").write_text(str(opening))
