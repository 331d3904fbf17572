"""B withdraws while its line is down, and is recorded as failed. In the control the line fails only after the withdrawal."""
from common import *
def main(binary, folder, control):
    f = V(binary, folder, {"LV": {}} | {o: dict(parent="LV", size=120) for o in "ABCD"}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=26)}, last_call=5, overtime=5, patience=1); f.boot(); f.at(4.5)
    f.cast("A", 0, 24, {"rail": "yes"}, Lodge=True); f.paper("B", 0, 40); line = f.replicas["B"], f.replicas["LV"]
    if not control: f.cut(*line); time.sleep(3)
    f.do("withdraw", "B", "--reason", "Wrong letters", *KEYS, timeout=6); f.off("B")
    f.at(28); f.must("declare-failed", "B", "--referendum", "rail", "--reason", "Its line is down", *KEYS, timeout=40); need(f.seal("LV", "rail", 40), "no total")
    if not control: f.cut(*line, on=False)
    f.on("B"); need(f.ready() and f.seal("B", "rail", 20), "B has no seal"); need(not f.hand_in("B", "rail", yes=0, no=0).returncode, "no return")
    need(f.result("rail")["outcome"]["ground"] == "withdrawn", "the vote is not void"); f.must("archive", "archive", quiet=True)
    bugs = []
    open("next.toml", "w").write(re.sub(r"= (\d{4})-", lambda y: f"= {int(y[1]) + 4}-", open("plan.toml").read().replace("rail", "road"))); os.mkdir("rolls2")
    for o in f.towns: f.run("roll", "import", "residents.csv", "--office", o, "--out", f"{o}/next"); shutil.copy(f"{o}/next/roll", f"rolls2/{o}")
    shutil.copytree("entries", "entries2")
    for o in f.offices:
        f.run("office", o, "--tree", "tree.csv", "--out", f"{o}/keys2", "--address", ",".join(f"{f.ip[r]}:7300" for r in f.replicas[o]), *OFFICIALS * (o == "LV")); shutil.copy(f"{o}/keys2/{o}.json", "entries2")
    p = f.do("manifest", "freeze", "next.toml", "--tree", "tree.csv", "--entries", "entries2", "--rolls", "rolls2", "--key", "organiser.key", "--out", "next", "--follows", "archive", quiet=True); print(p.said[-600:])
    if p.returncode == 0: bugs.append("freeze --follows calls the void question finished")
    else: need("withdrawn" in p.said, p.said)
    for o in f.offices: f.lock_backup(o)
    f.stop(*f.servers, how=signal.SIGTERM)
    if gone := [o for o in f.offices if not f.do("secrets", "destroy", *f.replicas[o], f"{o}/keys", f"{o}.backup", "--archive", "archive", "--refuse-notices", quiet=True).returncode]:
        bugs.append(" ".join(gone) + " destroy the secrets that the correction needs")
    return "; ".join(bugs)
repro(main)
