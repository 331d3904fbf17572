"""In the control the outcome does not depend on the unopened ballots, so the same `certify` makes a true certificate."""
from ops import *
def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=18)}, last_call=5, overtime=6); f.boot(); f.at(4.5)
    yes = 21 if control else 11
    f.cast("A", 0, yes, {"rail": "yes"}, Lodge=True); f.cast("A", 30, 10, {"rail": "no"}, Lodge=True); f.paper("B", 50, 3)
    f.stop(*f.replicas["C"]); f.at(19)
    need(wait_for(lambda: f.do("declare-failed", "C", "--referendum", "rail", "--reason", "Fire", *KEYS, timeout=30).returncode == 0, 60), "C is not failed")
    need(f.seal("LV", "rail", 40), "no total"); need(f.hand_in("B", "rail", "--received", 3, "--unopened").returncode == 0, "no return")
    f.certify("rail", "--reason", "The paper of C is burnt", yes=yes, no=10)
    f.do("archive", "archive", "--patience", "2s"); audit = f.do("audit", "archive", "--manifest", "manifest"); shown = f.do("results", "rail").said
    count = json.loads(f.run("audit", "archive", "--json", check=False).stdout)["as_of"][0]["certificates"]
    if "(certified)" not in shown and ("with certificate" in audit.said or count):
        return f"certify said that nothing was certified, and the audit says 'with certificate {count}'"
repro(main)
