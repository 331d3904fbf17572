"""A is extended by an hour. In the control its paper polls are extended too, and so is every other town."""
from common import *
def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = V(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); t = int(time.time()) // 60 * 60; h = lambda x: stamp(t + int(x * 3600)); clock = lambda x: h(x)[11:16]
    f.freeze({"rail": dict(district="LV", opens=3, more=f"deadline = {h(1)}\npaper_deadline = {h(1)}\npaper_closes = {h(3)}")}, last_call=720, overtime=600); f.boot(); f.at(4)
    for more in [[]] + [["--paper"]] * control: f.must("extend", "LV" if control else "A", "--referendum", "rail", "--until", h(2), "--reason", "A court's order", *more, *KEYS)
    own, top = f.must("results", "rail", "--office", "A").said, f.must("results", "rail").said; bugs = []
    if re.search(f"handed in by .*{clock(1)}", own): bugs.append(f"A's voters may begin online until {clock(2)}, and are told to hand in paper by {clock(1)}")
    if re.search(f"extended in some places, until .*{clock(2.2)}", top) and clock(2) not in top: bugs.append(f"the district says that voting was extended until {clock(2.2)}, and A refuses whoever begins after {clock(2)}")
    return "; ".join(bugs)
repro(main)
