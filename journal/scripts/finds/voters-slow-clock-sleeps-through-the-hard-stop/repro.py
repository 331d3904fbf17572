import os, sys; sys.path.insert(0, __import__("os").environ["OPEN"] + "/clients/lib")
from voters import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def brief(seal): return {k: seal.get(k) for k in ("counts", "uncounted", "cut-short", "not-served", "closed", "interrupted")}
"""A town is down from before last call, and is back AHEAD seconds before its hard stop. Punctual voters stay all the while."""
sys.path.insert(0, __import__("os").environ["OPEN"] + "/record/lib"); import ctypes
from clocks import set_clock
def skewed(f, r, by):
    """Starts `referendum vote` on a device whose clock is wrong, as record/lib/known.py does with servers."""
    libc, net, wallet = ctypes.CDLL(None), os.open(f"/proc/{f.nets['voters'].pid}/ns/net", os.O_RDONLY), "wallets/" + r
    p = subprocess.Popen([f.binary, "vote", "--code", f.codes[r], "--wallet", wallet, "--timeout", "130s", "rail=no", "--lodge"], stdout=open(wallet + ".out", "w"), stderr=subprocess.STDOUT,
                         preexec_fn=lambda: (libc.setns(net, 0), libc.ptrace(0, 0, 0, 0)))
    os.waitpid(p.pid, 0); set_clock(p, by, stopped=True); libc.ptrace(17, p.pid, 0, 0); f.others.append(p); return p

def main(binary, folder, control):
    town, ahead, dead = dict(parent="LV", size=300), E("AHEAD", 10.), E("DEAD", 1)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town})
    f.freeze({"rail": dict(district="LV", opens=8, closes=45)}, last_call=10, overtime=40); stop = f.t0 + 85
    f.boot(); sleep_until(f.t0 + 8.5)
    for p in f.crowd("A", 0, 20, "rail=yes", "--lodge"): p.wait()
    time.sleep(2); f.stop("A/0", "A/1", "A/2"); g = [skewed(f, f"A-{i}", 0 if control else E("SKEW", -60)) for i in range(100, 124)]; time.sleep(2); need(time.time() < f.t0 + 35, "too slow")
    sleep_until(stop - ahead); f.start(*f.replicas["A"][dead:]); need(wait_for(lambda: f.leader("A"), 15), "no leader"); since, ends = time.time(), {}
    print(f"A has a leader again {stop - since:.1f} s before its hard stop", flush=True)
    for p in g: spawn(lambda p: (p.wait(), ends.__setitem__(p, time.time() - since)), p)
    seal = need(f.seal("A", "rail", 60), "no seal"); print(brief(seal)); wait_for(lambda: len(ends) == len(g), 20)
    lost = [p for p in g if p.poll() != 0]; print("served after", sorted(round(ends[p], 1) for p in g if p.poll() == 0))
    if lost: return f"{len(lost)} of {len(g)} punctual voters who stayed missed the hard stop"
repro(main)
