"""The control leaves the line between the town and the district whole. --refuse-notices only spares the wait of a day."""
from common import *
import formats
def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = V(binary, folder, {"LV": {}} | {o: town for o in "ABCDEFG"}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=5, closes=18)}, last_call=5, overtime=6, patience=1)
    m = formats.Manifest(open("manifest", "rb").read()); keepers = [m.offices[k]["id"] for k in m.offices[m.office["LV"]]["keepers"]]
    T = next(o for o in f.towns if o not in keepers); print("LV's keepers are", keepers, "and the town of the recount is", T)
    f.boot(); f.at(5.5)
    for o in f.offices: f.lock_backup(o)
    f.many({f"{keepers[0]}-{i}": {"rail": "yes" if i < 12 else "no"} for i in range(22)}); f.paper(T, 50, 25)
    f.at(19); need(f.seal("LV", "rail", 40), "no total")
    need(not f.hand_in(T, "rail", yes=20, no=5).returncode and not f.certify("rail", yes=32, no=15).returncode, "no certificate")
    if not control: f.cut(f.replicas[T], f.replicas["LV"]); time.sleep(5)
    need("is filed" in f.hand_in(T, "rail", "--recount", "--reason", "The columns were swapped", yes=5, no=20, timeout=8).said, "no recount")
    need(f.do("archive", "archive").returncode == 0, "the archive is not whole")
    need(f"number 2 of {T}" in f.do("audit", "archive", quiet=True).said, "the archive lacks the recount")
    f.stop(*f.servers, how=signal.SIGTERM)
    gone = [o for o in f.offices if f.do("secrets", "destroy", *f.replicas[o], f"{o}/keys", f"{o}.backup", "--archive", "archive", "--refuse-notices", quiet=o != "LV").returncode == 0]
    print("destroyed:", gone)
    if not gone: return
    f.cut(f.replicas[T], f.replicas["LV"], on=False); f.servers = []; f.on(*[o for o in f.offices if o not in gone]); time.sleep(8)
    print(f.get("LV/0", "/healthz"))
    for t in [spawn(lambda k=k: f.do("leave-out", k, "--office", "LV", *KEYS, timeout=5, quiet=True)) for k in keepers]: t.join()
    if f.certify("rail", yes=17, no=30, timeout=5).returncode: return f"{' '.join(gone)} destroyed their secrets, so the filed recount that turns the result can never be certified"
repro(main)
