"""HOW=restart (default): the follower was switched off during the rush. HOW=cut: it was cut off. CONTROL=1: its link has no queue.
CONTROL=majority: the queue stays, and the other follower fails in place of the keepers, which shows what the link can carry."""
import os, sys; sys.path.insert(0, os.environ["OPEN"] + "/lib")
from fed import *

HOW, LIMIT = os.environ.get("HOW", "restart"), int(os.environ.get("LIMIT", 60))
QUESTIONS = "rail", "road", "park", "pool", "port", "dam"

def main(binary, folder, control):
    town, by_majority = dict(parent="LV", size=300), os.environ.get("CONTROL") == "majority"
    f = Fed(binary, folder, {"LV": {}, "A": dict(town, size=3000), "B": town, "C": town}); f.driver(); os.environ["MEMO"] = "1"
    f.freeze({q: dict(district="LV", opens=4, closes=900) for q in QUESTIONS}, batch=20, patience=1)
    def say(*words): print(f"{time.time() - f.t0:5.1f}s", *words, flush=True)
    def health(): return {r: f.get(r, "/healthz")[1].decode().strip()[:260] for r in f.replicas["A"]}
    def size(r): return os.path.getsize(r + "/data/log") // 1000
    f.boot(); sleep_until(f.t0 + 4.5); need(f.leader("A") == "A/0", "A/0 does not lead"); late, rest = "A/2", [x for x in f.ip if x != "A/2"]

    f.stop("B/2")  # one replica of one keeper office is off
    f.cut([late], rest) if HOW == "cut" else f.stop(late)
    for first in range(0, 1500, 500): f.cast("A", first, 500, dict.fromkeys(QUESTIONS, "yes"), Lodge=True, timeout=60)
    time.sleep(3); say(f"1500 have voted while {late} was away. The log has {size('A/0')} kB, and {size(late)} kB at {late}")

    link = f"v{list(f.ip).index(late)}"; sh(f"tc qdisc replace dev {link} root tbf rate 10mbit burst 8000 latency 2000ms")  # the line to that machine
    f.cut([late], rest, on=False) if HOW == "cut" else f.start(late)
    need(wait_for(lambda: size(late) > 100, 20), "the refill does not begin"); traffic = []
    if not control:  # other traffic to that machine keeps about 0.2 s of packets in the queue. None is lost, and the flow gives way to any other
        f.others.append(subprocess.Popen(f.inside(late) + [sys.executable, "-c", "import socket, time\ns = socket.socket(2, 2); s.bind(('', 9)); time.sleep(999)"]))
        traffic = [subprocess.Popen([sys.executable, "-c", f"import socket\ns = socket.socket(2, 2); s.setsockopt(1, 7, 200000)\nwhile 1: s.sendto(b'x' * 1400, ('{f.ip[late]}', 9))"])]; f.others += traffic
    time.sleep(6); need(f.vote("A-2000", "rail=no", "--lodge", timeout=15).wait() == 0, "the town does not serve"); say(f"{late} is back, with {size(late)} kB, and the town serves")

    f.stop("A/1") if by_majority else f.stop(*f.replicas["C"]); began, before = time.time(), size(late); say("switched off:", "A/1" if by_majority else "the keeper office C")
    voter = f.vote("A-2001", "rail=no", "--lodge", timeout=LIMIT + 40)
    while voter.poll() is None and time.time() < began + LIMIT:
        if not wait_for(lambda: voter.poll() is not None, 10): say(f"{late} has {size(late)} of {size('A/0')} kB")
    if voter.poll() == 0: say(f"a voter is saved after {time.time() - began:.1f} s"); return None
    say(health()); had = size(late); need(had - before < 2000, "the copy was not paced, and the machine is too slow for this test")
    [p.kill() for p in traffic]; ended = time.time(); voter.wait()
    say(f"the queue ends, and {time.time() - ended:.1f} s later the voter exits with {voter.returncode}")
    return f"all three replicas of A, the keeper LV in full and a majority of B run, but A saved nothing for {LIMIT} s. {late} had been given {had} of {size('A/0')} kB"

repro(main)
