"""A device's clock is an hour off at a first try, and has been set right by the second. In the control it stays as it was."""
import ctypes, os, sys
sys.path[:0] = [os.environ["OPEN"] + "/clients/lib", os.environ["OPEN"] + "/record/lib"]
from voters import *
from clocks import set_clock

def cast(f, what, who, clock, network="voters", timeout=10):
    os.makedirs("wallets", exist_ok=True); libc, net = ctypes.CDLL(None), os.open(f"/proc/{f.nets[network].pid}/ns/net", os.O_RDONLY)
    p = subprocess.Popen([f.binary, "vote", "--code", f.codes[who], "--wallet", "wallets/" + who, "--timeout", f"{timeout}s", "rail=no"], stdin=subprocess.DEVNULL,
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, preexec_fn=lambda: (libc.setns(net, 0), clock and libc.ptrace(0, 0, 0, 0)))
    if clock: os.waitpid(p.pid, 0); set_clock(p, clock, stopped=True); libc.ptrace(17, p.pid, 0, 0)
    p.said = p.communicate()[0]; return say(f, what, p)

def main(binary, folder, control):
    town = dict(parent="LV", size=100)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    T = int(time.time()) + 76  # the start of the servers is then over a minute before the deadline
    f.freeze({"rail": dict(district="LV", opens=-7200, more=f"deadline = {stamp(T)}")}, last_call=40, overtime=10); f.boot()
    f.cast("A", 0, 20, {"rail": "yes"}, Lodge=True); f.cut(["voters2"], f.servers); wrong = []
    sleep_until(T - 20); cast(f, "a punctual voter without a network, an hour fast", "A-50", 3600, "voters2", 2)
    sleep_until(T + 20)
    need(cast(f, "a latecomer's first try ever, an hour slow", "A-51", -3600).returncode == 2, "the deadline does not hold")
    if cast(f, "her second try", "A-51", -3600 * control).returncode == 0: wrong.append("a latecomer counts")
    if cast(f, "the punctual voter is back", "A-50", 3600 * control).returncode: wrong.append("a punctual voter is refused before the closing time")
    seal = need(f.seal("A", "rail", 60), "no seal"); print(seal["counts"], [k for k in seal])
    need(cast(f, "a first try ever after the seal, an hour slow", "A-52", -3600).returncode == 2, "not refused")
    if "You began in time" in cast(f, "her second try", "A-52", -3600 * control).said: wrong.append("one who first came after the seal leaves a notice that she was kept out")
    return "; ".join(wrong)
repro(main)
