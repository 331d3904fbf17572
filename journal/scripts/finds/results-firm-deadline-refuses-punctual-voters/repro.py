"""Each voter casts 6 s before the deadline while her own network is down, and is back two minutes later, before the closing time.
The control has the same hours, and names them by `closes`."""
from common import *
def main(binary, folder, control):
    town = dict(parent="LV", size=100)
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    t, T, call = int(time.time()) + 1, 50, 140
    hours = lambda at: dict(district="LV", opens=4, more=f"closes = {stamp(t + at + call)}" if control else f"deadline = {stamp(t + at)}")
    f.freeze({"rail": hours(T), "road": hours(10)}, last_call=call, overtime=10); f.boot(); f.at(4.5)
    need(f.extend("A", "road", T + call * control).returncode == 0, "no extension")  # so road has the hours of rail
    f.cast("A", 0, 20, {"rail": "yes", "road": "yes"}, Lodge=True); f.cut(["voters2"], f.servers); f.at(T - 6)
    cases = {"an extended question": ("road", 0, None), "a clock 5 min slow": ("rail", -300, None), "a clock an hour fast": ("rail", 3600, None),
             "a second device": ("rail", 0, "second"), "none of these": ("rail", 0, None)}
    for p in [start_vote(f, f"A-5{i}", q + "=no", clock=clock, network="voters2", timeout=3) for i, (q, clock, _) in enumerate(cases.values())]: p.communicate()
    need(time.time() < t + T, "they were not punctual"); f.at(T + 124)
    refused = [what for i, (what, (q, clock, wallet)) in enumerate(cases.items()) if vote(f, what, f"A-5{i}", q + "=no", "--lodge", clock=clock, wallet=wallet, timeout=5).returncode]
    need(time.time() < t + T + call, "they were not back before the closing time")
    print(f.seal("A", "rail", 60), f.seal("A", "road", 20))
    if refused: return "an open town refuses a punctual voter as closed, for " + ", ".join(refused)
repro(main)
