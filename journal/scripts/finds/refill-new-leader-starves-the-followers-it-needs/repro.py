"""Followers that are behind, and whose machines upload something, become needed. README.md has the steps."""
import os, sys
sys.path.insert(0, __import__("os").environ["OPEN"] + "/limits/lib")
from lines import *

VOTERS, WAIT, MODE = int(os.environ.get("VOTERS", 300)), int(os.environ.get("WAIT", 45)), os.environ.get("MODE", "five")
PLURALITY = 'rule = "plurality"\nblank = []'
SINK = "import socket, sys\nc = socket.create_server(('', int(sys.argv[1]))).accept()[0]\nwhile c.recv(1 << 20): pass"
UPLOAD = "import socket, sys, time\ntime.sleep(1); s = socket.create_connection((sys.argv[1], int(sys.argv[2])))\nwhile True: s.sendall(bytes(1 << 16))"


def main(binary, folder, control):
    f = Fed(binary, folder, {"LV": {}, "A": dict(parent="LV", size=VOTERS + 1000, replicas=5 if MODE == "five" else 3), "B": dict(parent="LV", size=100)}); f.driver()
    use_cubic(f); os.environ["MEMO"] = "1"
    questions = {f"q{i}": dict(district="A", opens=6, closes=900, options=["yes", "no", *"cdefgh"], more=PLURALITY) for i in range(15)} | {"rail": dict(district="LV", opens=6, closes=900)}
    f.freeze(questions, batch=100, floor=20, patience=1, last_call=10, overtime=30)
    f.boot(); sleep_until(f.t0 + 6.5); f.cast("A", 900, 30, {"rail": "yes"}, Lodge=True)
    own = f.replicas["A"]; away = [r for r in own if r != f.leader("A")][-(len(own) // 2):]; near = [r for r in own if r not in away]
    f.cut(away, [x for x in f.ip if x != "voters2"])
    f.drive([dict(ID=f"A-{1000 + i}", Resident=f"A-{1000 + i}", Visits=[dict(At=time.time() + i / 100, Choices=dict.fromkeys(questions, "yes"), Until=time.time() + 120, Stay=True)]) for i in range(VOTERS)], name="crowd", again=False).wait()
    for port, r in enumerate(away, 9000):  # a backup, say, fills the machine's way out. Its way in stays free
        uplink(f, r, 10, .8)
        f.others += [subprocess.Popen(f.inside("voters2") + ["python3", "-c", SINK, str(port)])]
    f.cut(away, [x for x in f.ip if x != "voters2"], False); f.cut(away, near)
    time.sleep(2)
    for port, r in enumerate(away, 9000): f.others += [subprocess.Popen(f.inside(r) + ["python3", "-c", UPLOAD, f.ip["voters2"], str(port)])]
    time.sleep(6); f.cut(away, near, False); time.sleep(8)
    sizes = lambda: [os.path.getsize(r + "/data/log") // 1000 for r in own]
    leader = need(f.leader("A"), "no leader"); other = next(r for r in near if r != leader); print("logs in kB", sizes(), "leader", leader, flush=True)
    if MODE == "five": f.stop(other if control else leader)
    elif control: f.stop(other)
    else: sh(f"nft add rule ip t f ip daddr {f.ip[other]} meta length gt 900 drop")
    began = time.time(); job = spawn(lambda: globals().update(got=f.cast("A", 0, 10, {"rail": "no"}, Lodge=True, timeout=WAIT)))
    while job.join(5) or job.is_alive(): print(f"{time.time() - began:3.0f} s: logs {sizes()}, {[f.get(r, '/healthz')[1].decode().strip()[:70] for r in own]}", flush=True)
    print(f"after {time.time() - began:.1f} s: {dict(states(got))}, logs {sizes()}")
    if states(got)["saved"] < 10: return f"the town has a sound majority, and saved {states(got)['saved']} of 10 ballots in {WAIT} s"

repro(main)
