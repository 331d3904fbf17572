"""The vote is extended and still open. The voter reaches her town, and not the two offices above it."""
from voters import *
def main(binary, folder, control):
    town = dict(parent="R", size=120)
    f = Fed(binary, folder, {"LV": {}, "R": dict(parent="LV"), "A": town, "B": town, "C": dict(parent="LV", size=120)}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=22)}, last_call=5, overtime=5); f.boot(); sleep_until(f.t0 + 4.5)
    f.cast("A", 0, 25, {"rail": "yes"}, Lodge=True)
    first = vote(f, "A-100", "rail=no", "--lodge"); need(first.returncode == 0, first.said)
    p = f.official("extend", "LV", "--referendum", "rail", "--until", stamp(f.t0 + 600), "--reason", "A court's order", *KEYS); need(p.returncode == 0, p.said)
    if not control: f.cut(["voters"], f.replicas["LV"] + f.replicas["R"])
    sleep_until(f.t0 + 24); p = say(f, "check-choice", check_choice(f, "A-100", check_code(first.said)))
    if p.took > 15: return f"at a healthy and open town, check-choice showed nothing for {p.took:.0f} s"
repro(main)
