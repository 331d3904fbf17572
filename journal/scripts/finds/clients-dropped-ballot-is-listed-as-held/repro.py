import os, sys; sys.path.insert(0, os.path.join(os.environ.get("OPEN", __import__("os").environ["OPEN"] + ""), "clients/lib"))
from voters import *

def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=16, paper_closes=200)}, last_call=5, overtime=5)
    f.boot(); sleep_until(f.t0 + 4.5)
    need(vote(f, "A-100", "rail=no", "--lodge").returncode == 4, "the ballot is not held")
    if control: f.cast("A", 0, 25, {"rail": "yes"}, Lodge=True)
    need(wait_for(lambda: all(f.status(r)["referenda"][0]["phase"] == "closed" for r in f.replicas["A"]), 40), "A has not closed")
    said = say(f, "vote without choices, on another device", vote(f, "A-100", wallet="other")).said
    if "counts only if enough others vote by the close" in said: return "the town has closed below its floor, and the voter is told that her ballot may still count, with no word of paper"

repro(main)
