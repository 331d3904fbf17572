"""Town A starts with clocks that are 40 s slow. Ten voters begin 6 s after the closing time.

CASE=dead (default): four offices, and one of A's three keepers is down. CASE=stagger: seven offices lose power,
A and one keeper come back first with slow clocks, and the five right keepers 8 s later. CONTROL=1: no keeper is down, or all start at once."""
import ctypes
from fed import *
from clocks import set_clock

def start_slow(f, servers, seconds):
    libc = ctypes.CDLL(None)
    for r in servers:
        net = os.open(f"/proc/{f.nets[r].pid}/ns/net", os.O_RDONLY)
        p = subprocess.Popen([f.binary, "serve", r], stderr=open(r + ".log", "a"), preexec_fn=lambda: (libc.setns(net, 0), libc.ptrace(0, 0, 0, 0)))
        os.waitpid(p.pid, 0); set_clock(p, seconds, stopped=True); libc.ptrace(17, p.pid, 0, 0)
        with f.lock: f.procs[r] = p
        spawn(f.watch, r, p)

def main(binary, folder, control):
    case = os.environ.get("CASE", "dead"); towns = "ABC" if case == "dead" else "ABCDEF"
    f = Fed(binary, folder, {"LV": {}, **{o: dict(parent="LV", size=100) for o in towns}}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=8, closes=50)}, last_call=4, overtime=20); closes = f.t0 + 50
    f.boot(); sleep_until(f.t0 + 8.5); of = lambda names: [r for o in names for r in f.replicas[o]]
    need(states(f.cast("A", 0, 25, {"rail": "yes"}, timeout=12, Lodge=True, Stay=True))["saved"] == 25, "no receipts")
    if case == "dead":
        if not control: f.stop(*of("C"))
        f.cast("A", 25, 1, {"rail": "yes"}, timeout=8, Lodge=True, Stay=True); time.sleep(6)
        f.stop(*of("A")); start_slow(f, of("A"), -40)
    else:
        f.stop(*f.servers); rest = of(["LV", *"CDEF"])
        if control: f.start(*rest); time.sleep(1)
        start_slow(f, of("AB"), -40)
        if not control: time.sleep(8); f.start(*rest)
    need(wait_for(lambda: f.healthy(*of("A")), closes - 5 - time.time()), f"A is not ready: {f.status('A/0')}")
    sleep_until(closes + 6)
    st = f.status(need(f.leader("A"), "no leader")); print("now", stamp(time.time()), {k: st.get(k) for k in ("clock", "time", "alarm", "waiting", "left_out")})
    late = states(f.cast("A", 50, 10, {"rail": "no"}, timeout=10, Lodge=True, Stay=True)); print("the latecomers:", dict(late))
    if case == "dead": f.start(*of("C"))
    seal = need(f.seal("LV", "rail", 70), "no total"); print("the total is", seal["counts"], "; A:", f.seal("A", "rail"))
    if seal["counts"].split()[1] != "0": return f"{seal['counts'].split()[1]} voters who began after the closing time are counted, although most keepers were right and answered"

repro(main)
