"""A vote runs under 0.11.0 (55083825), whose officials leave a keeper out by order. All is well again, and all servers are upgraded.
One replica then loses its disk, and must copy the log from its peers."""
from fed import *

def main(binary, folder, control):
    old = os.environ["OLD"]; town = dict(parent="LV", size=150)
    f = Fed(old, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=6, closes=900)})
    f.boot(); sleep_until(f.t0 + 6.5)
    print("before:", states(f.cast("A", 0, 30, {"rail": "yes"}, Lodge=True, Stay=True)))
    away = f.replicas["B"] + f.replicas["C"]
    if not control:
        f.stop(*away); time.sleep(4)
        p = f.official("leave-out", "C", "--office", "A", *KEYS, timeout=20); print(p.said.strip()); need(p.returncode == 0, "no order")
        f.start(*away)
    need(wait_for(lambda: f.healthy(*f.servers) and not f.status(f.leader("A")).get("left_out"), 40), "not well again")
    print("after the order:", states(f.cast("A", 30, 10, {"rail": "yes"}, Lodge=True, Stay=True))); time.sleep(2)
    f.stop(*f.servers, how=signal.SIGTERM); f.binary = binary; f.start(*f.servers)
    if not wait_for(lambda: f.healthy(*f.servers), 40): return "the upgraded servers do not start"
    print("upgraded:", states(f.cast("A", 40, 10, {"rail": "yes"}, Lodge=True, Stay=True))); time.sleep(2)
    bugs = []
    for who in [["A/2"]]:
        f.stop(*who)
        for r in who: f.wipe(r)
        f.start(*who)
        if not wait_for(lambda: f.healthy(*who), 40):
            print(f.get(who[-1], "/healthz")[1].decode()[:400], *open(who[-1] + ".log").readlines()[-3:], sep="\n")
            bugs.append(f"{' '.join(who)} did not come back from empty disks in 40 s")
    print("afterwards:", states(f.cast("A", 50, 5, {"rail": "yes"}, Lodge=True, Stay=True, timeout=10)))
    return "; ".join(bugs)

repro(main)
