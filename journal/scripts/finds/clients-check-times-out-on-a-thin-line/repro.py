import os, sys; sys.path.insert(0, os.path.join(os.environ.get("OPEN", __import__("os").environ["OPEN"] + ""), "clients/lib"))
from voters import *

def thin(f, network, kbit):
    """Limits what a voters network receives. The queue has 16 kB, and the servers use the congestion control that Linux has by default."""
    for r in f.replicas["A"]: sh(" ".join(f.inside(r)) + f" sh -c \"ip route change default via {HUB} dev eth0 onlink congctl cubic; ip link set eth0 gso_max_segs 1\"")
    sh(f"tc qdisc replace dev v{list(f.ip).index(network)} root tbf rate {kbit}kbit burst 1600 limit 16000")

def main(binary, folder, control):
    town, questions = dict(parent="LV", size=900), [f"q{i}" for i in range(int(os.environ.get("QUESTIONS", 12)))]
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town}); f.driver()
    f.freeze({q: dict(district="LV", opens=4, closes=900) for q in questions}, batch=100, floor=30, patience=30)
    f.boot(); sleep_until(f.t0 + 4.5); yes = dict.fromkeys(questions, "yes")
    f.cast("A", 0, 35, yes, Lodge=True)  # the floor
    first = f.vote("A-800", *[q + "=no" for q in questions]); time.sleep(1)  # on a quick line
    f.cast("A", 40, 105, yes, timeout=60)
    among = re.search(r"among those of (\d+)", first.said()); need(among and int(among[1]) >= 85, "she was in no full run: " + first.said())
    thin(f, "voters2", 10000 if control else 32)
    for _ in range(3):
        p = check_choice(f, "A-800", check_code(first.said()), network="voters2"); say(f, f"exit {p.returncode} after {p.took:.0f} s", p.said.strip().splitlines()[-1])
        if p.returncode == 0: return
        need(p.returncode == 3, p.said); time.sleep(5)
    return "three checks of three were cut off while a healthy office was still sending its answer"

repro(main)
