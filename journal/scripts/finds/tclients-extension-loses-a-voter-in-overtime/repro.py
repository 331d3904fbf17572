"""A town is down from before last call until after the closing time. A voter casts just before last call, stops, is back before the closing time, and stays.
Her question has been extended to those hours. In the control they are the planned ones."""
import os, sys
sys.path.insert(0, os.environ["OPEN"] + "/clients/lib")
from voters import *

def main(binary, folder, control):
    town = dict(parent="LV", size=100)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    T, call = int(time.time()) + 75, 140
    f.freeze({"rail": dict(district="LV", opens=-60, more=f"deadline = {stamp(T if control else T - 60)}")}, last_call=call, overtime=40); f.boot()
    f.cast("A", 0, 20, {"rail": "yes"}, Lodge=True)
    if not control: need(f.official("extend", "A", "--referendum", "rail", "--until", stamp(T), "--reason", "A court's order", *KEYS).returncode == 0, "no extension")
    sleep_until(T - 10); f.stop(*f.replicas["A"])
    say(f, "she casts 8 s before last call", (sleep_until(T - 8), vote(f, "A-50", "rail=no", timeout=3))[1])
    sleep_until(T + call - 10); her = f.vote("A-50", "rail=no")
    sleep_until(T + call + 3); f.start(*f.replicas["A"])
    say(f, "she is back 10 s before the closing time, and stays", " | ".join(l for l in her.said().splitlines() if "Still trying" not in l))
    print({k: v for k, v in need(f.seal("A", "rail", 60), "no seal").items() if k in ("counts", "not-served", "uncounted", "cut-short", "interrupted", "closed")})
    if her.returncode: return "a town that stays open for punctual voters refuses one, because her question was extended"
repro(main)
