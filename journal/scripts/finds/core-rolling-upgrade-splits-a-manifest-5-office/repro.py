"""A vote under manifest 5 (frozen by 0.10.0) runs under 0.11.0. Its replicas are upgraded one at a time, as docs/guides/upgrade.md says."""
from fed import *

def main(binary, folder, control):
    older, old = os.environ["OLDER"], os.environ["OLD"]; town = dict(parent="LV", size=150)
    f = Fed(old if control else older, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=6, closes=900)})
    f.binary = old; f.boot(); sleep_until(f.t0 + 6.5)
    print("before:", states(f.cast("A", 0, 30, {"rail": "yes"}, Lodge=True, Stay=True)))
    f.binaries = {}; bugs = []
    for n in range(3):
        host = [own[n] for own in f.replicas.values()]
        p = f.run("may-stop", f"A/{n}", "--manifest", "manifest", "--wait", "20s", check=False); print("may-stop", n, p.returncode, (p.stdout + p.stderr).strip()[:300])
        if p.returncode: bugs.append(f"may-stop never allows host {n}")
        f.stop(*host, how=signal.SIGTERM); f.binaries |= dict.fromkeys(host, binary); f.start(*host)
        well = wait_for(lambda: f.healthy(*f.servers), 20)
        print("host", n, "well" if well else [(r, f.get(r, "/healthz")[1].decode()[:150], f.status(r).get("term")) for r in f.replicas["A"]])
        print(" voters:", got := states(f.cast("A", 30 + 5 * n, 5, {"rail": "yes"}, Lodge=True, Stay=True, timeout=15)))
        if not well: bugs.append(f"host {n} is not ready 20 s after its upgrade")
        if got["saved"] < 5: bugs.append(f"no receipts after host {n}")
    return "; ".join(bugs)

repro(main)
