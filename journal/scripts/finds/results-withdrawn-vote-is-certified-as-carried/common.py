import ctypes, sys
sys.path[:0] = [__import__("os").environ["OPEN"] + "/ops/lib", __import__("os").environ["OPEN"] + "/record/lib"]
from ops import *
from clocks import set_clock

def start_vote(f, who, *choices, wallet=None, timeout=15, network="voters", clock=0):
    """Starts the unchanged `vote`, on a device whose clock is off by so many seconds."""
    os.makedirs("wallets", exist_ok=True); wallet = "wallets/" + (wallet or who); libc = ctypes.CDLL(None)
    net = os.open(f"/proc/{f.nets[network].pid}/ns/net", os.O_RDONLY)
    p = subprocess.Popen([f.binary, "vote", "--code", f.codes[who], "--wallet", wallet, "--timeout", f"{timeout}s", *choices], stdin=subprocess.DEVNULL,
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, preexec_fn=lambda: (libc.setns(net, 0), clock and libc.ptrace(0, 0, 0, 0)))
    if clock: os.waitpid(p.pid, 0); set_clock(p, clock, stopped=True); libc.ptrace(17, p.pid, 0, 0)
    p.began = time.time() - f.t0; f.others.append(p); return p

def told(f, what, p):
    p.said = p.communicate()[0]
    print(f"[{p.began:5.1f}..{time.time() - f.t0:5.1f}] {what}: exit {p.returncode}: " + " | ".join(l.strip() for l in p.said.splitlines() if l.strip())[:700], flush=True); return p

def vote(f, what, *args, **how): return told(f, what, start_vote(f, *args, **how))
