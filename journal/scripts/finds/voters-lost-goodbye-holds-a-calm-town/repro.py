import os, sys; sys.path.insert(0, __import__("os").environ["OPEN"] + "/clients/lib")
from voters import *
E = lambda k, d: type(d)(os.environ.get(k, d))
def brief(seal): return {k: seal.get(k) for k in ("counts", "uncounted", "cut-short", "not-served", "closed", "interrupted")}
"""Calm towns, each with another last voter, who gets her final answer. No seal may have a mark or be late."""
def main(binary, folder, control):
    town, cases = dict(parent="LV", size=300), E("CASES", "A")
    f = Fed(binary, folder, {"LV": {}, **{o: town for o in cases}, **({"Z": town} if len(cases) < 2 else {})})
    f.freeze({"rail": dict(district="LV", opens=10, closes=170), "road": dict(district="LV", opens=10, closes=170)}, last_call=105, overtime=40); closes = f.t0 + 170
    f.boot(); sleep_until(f.t0 + 10.5)
    def one(o):
        R = f.replicas[o]; time.sleep(3 * cases.index(o)); [p.wait() for p in f.crowd(o, 0, 20, "rail=yes", "--lodge")]
        need(saved(f.crowd(o, 20, 1, "rail=yes", "--lodge")), "no floor")
        if o == "A":  # her goodbye is lost
            f.lag(["voters"], R, .3); time.sleep(E("QUIET", 0))
            last = subprocess.Popen(f.inside("voters") + [binary, "vote", "--code", f.codes["A-100"], "--wallet", "wallets/A-100", "--lodge", "rail=no"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            need(any(line.startswith("Lodging") for line in last.stderr), "not asked"); spawn(last.stderr.read); time.sleep(.45)
            if not control:
                for r in R: f.lags.pop(socket.inet_aton(f.ip["voters"]) + socket.inet_aton(f.ip[r]))
            say(f, "A's last voter exits with", str(last.wait()))
        if o == "B": f.lag(["voters"], R, .7); say(f, "B slow line, used code", vote(f, "B-20", "rail=no", wallet="other"))
        if o == "C": f.lag(["voters"], R, 1.1); say(f, "C slower line", vote(f, "C-100", "rail=no", "--lodge", timeout=60))
        if o == "D": [p.wait() for p in f.crowd(o, 100, 3, "road=yes", "--lodge")]; L = f.leader(o); f.stop(L, how=signal.SIGTERM); f.start(L)
        if o == "E": f.lag(["voters"], R, 1.1); say(f, "E slower line, used code", vote(f, "E-20", "rail=no", wallet="other2", timeout=60))
    together(*[lambda o=o: one(o) for o in cases]); sleep_until(closes); wrong = []
    for o in cases:
        seal = need(f.seal(o, "rail", 70), "no seal"); print(o, brief(seal), "planned", stamp(closes))
        if "cut-short" in seal or seal["closed"] > stamp(closes + 3): wrong.append(o)
    if wrong: return "a calm town has a mark or a late close: " + " ".join(wrong)
repro(main)
