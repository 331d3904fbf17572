"""routes.py BINARY FOLDER SEED [words]: lasting broken routes from the opening to the certificate."""
import random
from remote import *
enter()
binary, folder, seed = os.path.abspath(sys.argv[1]), sys.argv[2], int(sys.argv[3]); words = sys.argv[4:]
rnd = random.Random(seed); n = rnd.choice([1, 2, 3, 3, 4, 5])
offices = {"LV": dict(replicas=rnd.choice([3, 3, 5]))}
mid = n >= 3 and rnd.random() < .4
if mid: offices["P"] = dict(parent="LV")
for i, o in enumerate("ABCDE"[:n]): offices[o] = dict(parent="P" if mid and i < 2 else "LV", size=200, replicas=rnd.choice([3, 3, 5]))
f = Remote(binary, folder, offices); f.driver(); f.run("keygen", "post")
CL = 55
f.freeze({"rail": dict(district="LV", opens=8, closes=CL, paper_closes=CL)}, last_call=5, overtime=60, batch=20, top="paper_floor = 1")
f.boot()
sh("nft 'add set ip t rej { type ipv4_addr . ipv4_addr; }; add rule ip t f ip saddr . ip daddr @rej ip protocol tcp reject with tcp reset'")
def say(*a): print(f"{time.time()-f.t0:6.1f}", *a, flush=True)
maj = lambda o: rnd.sample(f.replicas[o], len(f.replicas[o]) // 2 + 1)
lead = {o: f.leader(o) for o in offices}
def draw(o):
    c = maj(o)
    for _ in range(2):
        if lead[o] in c: c = maj(o)
    return c
core = {o: draw(o) for o in offices}; kept = set()
for a in offices:
    for b in offices:
        for x in core[a]:
            for y in core[b]: kept |= {(x, y), (y, x)}
vcore = {o: core[o] if rnd.random() < .6 else maj(o) for o in offices}
say("cores", core, "voters", vcore, "leaders", lead); bad = []
def brk(a, b, how):
    if how == "both": f.cut(a, b)
    elif how == "out": f.cut(a, b, both=False)
    elif how == "in": f.cut(b, a, both=False)
    else: sh("nft 'add element ip t rej { " + ", ".join(f"{f.ip[x]} . {f.ip[y]}" + (f", {f.ip[y]} . {f.ip[x]}" if how == "rej" else "") for x in a for y in b) + " }'")
    say("BREAK", a, how, b)
HOW = ["both", "out", "in", "rej"]
def strike(k):
    for _ in range(k):
        o = rnd.choice(list(offices)); out = [r for r in f.replicas[o] if r not in core[o]]; l = f.leader(o)
        m = l if l in out and rnd.random() < .8 else rnd.choice(out)
        ends = rnd.choice([[rnd.choice(core[o])], [rnd.choice(core[o])], f.replicas[rnd.choice(list(offices))], f.replicas[offices[o].get("parent", "A")],
                           [r for x in offices if x != o and rnd.random() < .6 for r in f.replicas[x]], [r for p in [rnd.choice([.1, .3, .6])] for r in f.servers if rnd.random() < p]])
        if ends := [e for e in ends if e != m and (m, e) not in kept]: brk([m], ends, rnd.choice(HOW))
def clients():
    for o in offices:
        if rnd.random() < .8: brk([r for r in f.replicas[o] if r not in core[o]], ["voters2"], rnd.choice(HOW))
        if rnd.random() < .6: brk([r for r in f.replicas[o] if r not in vcore[o]], ["voters"], rnd.choice(HOW))
def fail(what):
    bad.append(what); say("FAIL", what)
    for r in f.servers: st = f.status(r); say("   ", r, "leader", st.get("leader"), "term", st.get("term"), "applied", st.get("applied"), f.get(r, "/healthz")[1].decode().strip()[:250])
slow = []
def cmd(*a):
    t = time.time(); p = f.official(*a, timeout=40); d = time.time() - t; say(a[0], a[1], "exit", p.returncode, f"{d:.1f}s", p.said.strip()[:400] if p.returncode else "")
    slow.append((round(d, 1), a[0]))
    if p.returncode: fail(f"{a[0]} {a[1]}")
    return p
def par(jobs):
    for t in [spawn(*j) for j in jobs]: t.join()
k = rnd.choice([1, 2, 4]); when = rnd.choice([0, 0, 1, 2])
sleep_until(f.t0 + 7); strike(k)
if when == 0: clients()
sleep_until(f.t0 + 8.5); got = {}
def voters(o, first, count, **how):
    t = time.time(); s = states(f.cast(o, first, count, {"rail": "yes"}, timeout=45, Stay=True, **how)); got[o] = got.get(o, 0) + s["saved"]; say("voters", o, dict(s), f"{time.time()-t:.1f}s"); slow.append((round(time.time()-t, 1), "voters"))
    if s["saved"] != count: fail(f"voters {o}")
par([(voters, o, 0, 22) for o in f.towns] + [(lambda: time.sleep(1) or strike(k),)])
strike(k)
if when == 1: clients()
def desk(o):
    cmd("voted", f"{o}-1", *f.desk(o))
    cmd("cancel", f"{o}-100", "--cause", "paper", *f.desk(o), *KEYS)
    cmd("desk", "delegate", "post.pub", "--office", o, *KEYS)
par([(desk, o) for o in f.towns] + [(voters, o, 22, 5) for o in f.towns if time.time() < f.t0 + CL - 12])
strike(k); end = CL
if time.time() < f.t0 + CL - 15 and rnd.random() < .4: end = CL + 3; cmd("extend", rnd.choice(["A", "LV"]), "--referendum", "rail", "--until", stamp(f.t0 + end), "--reason", "A court", *KEYS)
sleep_until(f.t0 + end + rnd.uniform(-8, 1)); strike(k)
if when == 2: clients()
seal = f.seal("LV", "rail", f.t0 + end + 75 - time.time()); say("total", seal and seal["counts"]); slow.append((round(time.time() - f.t0 - end, 1), "total"))
if not seal: fail("no total")
else:
    if seal["counts"] != f"{sum(got.values())} 0": fail("count")
    strike(k)
    par([(cmd, "return", o, "--referendum", "rail", "--received", 0, "--count", "yes=0", "--count", "no=0", "--blank", 0, *KEYS) for o in f.towns])
    strike(k)
    for _ in range(8):
        p = f.official("certify", "rail", "--count", "yes=" + seal["counts"].split()[0], "--count", "no=0", *KEYS, timeout=30); say("certify", p.returncode, p.said.strip()[:300])
        if not p.returncode: break
        time.sleep(3)
    else: fail("certify")
    p = f.run("audit", check=False); say("audit", p.returncode, (p.stdout + p.stderr)[-300:] * bool(p.returncode))
    if p.returncode: fail("audit")
print("RESULT", seed, "BAD" if bad else "ok", bad, "handovers", {o: sum(open(r + ".log").read().count("hands over") for r in f.replicas[o]) for o in offices},
      "terms", [max(f.status(r).get("term", 0) for r in f.replicas[o]) for o in offices], sorted(slow)[-3:], flush=True)
f.finish(); os._exit(bool(bad))
