"""The control leaves the line between B and the district whole. --refuse-notices only spares the wait of a day."""
from ops import *
def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=16, paper_closes=18)}, last_call=5, overtime=6); f.boot(); f.at(4.5)
    for o in f.offices: f.lock_backup(o)
    f.cast("A", 0, 12, {"rail": "yes"}, Lodge=True); f.cast("A", 20, 10, {"rail": "no"}, Lodge=True); f.paper("B", 50, 25)
    f.at(19); need(f.seal("LV", "rail", 40), "no total")
    need(not any(p.returncode for p in [f.hand_in("A", "rail", yes=0, no=0), f.hand_in("C", "rail", yes=0, no=0), f.hand_in("B", "rail", yes=20, no=5), f.certify("rail", yes=32, no=15)]), "no certificate")
    if not control: f.cut(f.replicas["B"], f.replicas["LV"]); time.sleep(5)
    need("is filed" in f.hand_in("B", "rail", "--recount", "--reason", "The columns were swapped", yes=5, no=20, timeout=8).said, "no recount")  # 17 to 30
    need(f.do("archive", "archive").returncode == 0, "the archive is not whole")
    need("number 2 of B" in f.do("audit", "archive", quiet=True).said, "the archive lacks the recount")
    f.stop(*f.servers, how=signal.SIGTERM)
    gone = [o for o in ("B", "LV") if f.do("secrets", "destroy", *f.replicas[o], f"{o}/keys", f"{o}.backup", "--archive", "archive", "--refuse-notices").returncode == 0]
    print(f.do("results", "rail", "--archive", "archive", quiet=True).said.splitlines()[1])
    if gone: return f"{' and '.join(gone)} destroyed all secrets, although the archive has a filed recount that turns the result and is in no certificate"
repro(main)
