"""sample.py OPENS OUT [REPLICAS]: writes this machine's counters every 2 s, as JSON lines.

A machine of servers adds its replicas' metrics every 20 s, and one of voters its round trip to each server.
"""
import contextlib
import http.client
import json
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

opens, out = float(sys.argv[1]), open(sys.argv[2], "a", buffering=1)
ports = range(9000, 9000 + int(sys.argv[3])) if len(sys.argv) > 3 else range(0)
WANTED = ("leading has_leader ready term applied_index connections peer_connections queue_length runs_in_flight voters_window "
          "dials_dropped_by_cause_total dials_dropping_ratio relays_reachable peers_reachable tokens_issued_total sealed embargoed "
          "handshakes_failed_total handshakes_refused_total sync_seconds_sum sync_seconds_count commit_seconds_sum commit_seconds_count "
          "job_wait_seconds_sum job_wait_seconds_count turn_seconds_sum runs_total").split()
tls = ssl._create_unverified_context()
tls.set_alpn_protocols(["http/1.1", "referendum-official"])


def ask(command: str) -> Any:
    return json.loads(subprocess.run(command.split(), capture_output=True, check=False).stdout or "{}")


def counters() -> dict[str, object]:
    snmp = [line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:")]
    tcp = dict(zip(snmp[0][1:], map(int, snmp[1][1:])))
    links = {line.split(":")[0].strip(): [int(n) for n in line.split(":")[1].split()] for line in open("/proc/net/dev") if ":" in line}
    sample = {"at": round(time.time() - opens, 2), "cpu": [int(n) for n in open("/proc/stat").readline().split()[1:9]],
              "tcp": {name: tcp[name] for name in ("ActiveOpens", "PassiveOpens", "CurrEstab", "InSegs", "OutSegs", "RetransSegs")},
              "links": {name: [n[0], n[1], n[3], n[8], n[9], n[11]] for name, n in links.items() if n[1]}}
    counted = [entry["counter"] for entry in ask("nft -j list counters").get("nftables", []) if "counter" in entry]
    sample["counted"] = {c["name"]: [c["packets"], c["bytes"]] for c in counted}
    return sample


def metrics(port: int) -> dict[str, float] | None:
    """Dials as `monitor` does, so that a gate which drops voters' dials lets it through."""
    try:
        with socket.socket() as plain, contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as web:
            plain.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 255)
            plain.settimeout(3)
            plain.connect(("127.0.0.1", port))
            web.sock = tls.wrap_socket(plain)
            web.request("GET", "/metrics")
            lines = web.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return None
    series = (line.removeprefix("referendum_").rsplit(" ", 1) for line in lines if line.startswith("referendum_"))
    return {name: round(float(value), 3) for name, value in series if name.split("{")[0] in WANTED and float(value)}


def ticks(first: int, step: int) -> Iterator[int]:
    for tick in range(first, 800, step):
        if (wait := opens + tick - time.time()) > 0:
            time.sleep(wait)
            yield tick


def follow_replicas() -> None:
    with ThreadPoolExecutor(8) as pool:
        for tick in ticks(10, 20):
            out.write(json.dumps({"at": tick, "replicas": dict(zip(ports, pool.map(metrics, ports)))}) + "\n")


def round_trip(host: str) -> float:
    """Dials a closed port. The refusal meets every queue on the way, and no gate."""
    began = time.time()
    with contextlib.suppress(OSError):
        socket.create_connection((host, 8998), timeout=1.9).close()
    return round(time.time() - began, 3)


def follow_queues() -> None:
    servers = [line.split()[0] for line in open("hosts") if line.split()[2] == "servers"]
    with ThreadPoolExecutor(len(servers)) as pool:
        for tick in ticks(1, 2):
            out.write(json.dumps({"at": tick, "round_trips": list(pool.map(round_trip, servers))}) + "\n")


threading.Thread(target=follow_replicas if ports else follow_queues, daemon=True).start()
for _ in ticks(0, 2):
    out.write(json.dumps(counters()) + "\n")
