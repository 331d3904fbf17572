LATE = True
# A is rebuilt while its two keepers with the newest entries are off, and goes on by --accept-loss. In the control those keepers come back first.
from common import *
def main(binary, folder, control):
    town = dict(parent="P", size=120)
    f = V(binary, folder, {"LV": {}, "P": dict(parent="LV", number=1), "A": town, "B": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=14 if LATE else 55, paper_closes=56, more='language="en"')}, last_call=5, overtime=5, patience=1)
    f.boot(); f.at(4.5); f.lock_backup("A")
    f.many({f"A-{i}": {"rail": "yes" if i < 12 else "no"} for i in range(22)}); f.at(18)
    f.off("B"); time.sleep(5)
    if LATE: f.paper("A", 50, 5)
    else: need(states(f.many({f"A-{i}": {"rail": "no"} for i in range(30, 35)}))["saved"] == 5, "no receipts")
    f.stop(*[r for o in ("A", "P", "LV") for r in f.replicas[o]]); f.rebuild("A"); f.on("A", "B"); time.sleep(6); orders = []
    if not control:
        for t in [spawn(lambda k=k: orders.append(f.do("leave-out", k, "--office", "A", *KEYS, "--accept-loss", timeout=12))) for k in ("P", "LV")]: t.join()
        need(any(p.returncode == 0 for p in orders), "no order was taken")
    f.on("P", "LV"); need(f.ready(), "not ready")
    twice = LATE and "Hand out" in f.do("cancel", "A-50", "--cause", "paper", *f.desk("A"), *KEYS).said
    f.at(57); seal = need(f.seal("LV", "rail", 40), "no total"); print("the total is", seal["counts"], "and loss-at is", seal.get("loss-at"))
    if LATE:
        if twice and "loss-at" not in seal and not any("No seal" in p.said for p in orders):
            return "five registrations for paper are lost and A-50 is handed a second ballot; no seal or result names the loss, and leave-out did not say so"
        return
    yes, no = map(int, seal["counts"].split()); f.hand_in("A", "rail", yes=0, no=0); f.hand_in("B", "rail", yes=0, no=0); f.certify("rail", yes=yes, no=no)
    table = f.run("results", "rail", "--all", "--format", "csv").stdout; top = next(csv.DictReader(table.splitlines()))
    xml = f.run("results", "--format", "ech-0252", "--office", "P", "--sender", "1-1-1").stdout; audit = json.loads(f.run("audit", "--json").stdout)["decisions"]["rail"]
    print("CSV:", top["outcome"], "could_change", top["could_change"], "| JSON:", f.result("rail")["outcome"]["could_change"], "| audit:", audit["could_change"], "| a word of the loss in the CSV:", "loss" in table, ", in eCH:", "loss" in xml)
    if no < 15 and (top["could_change"] == "false" or "loss" not in table):
        return "receipts give 12 to 15; the CSV has carried, could_change=" + top["could_change"] + ", and " + ("a" if "loss" in table else "no") + " trace of the accepted loss"
repro(main)
