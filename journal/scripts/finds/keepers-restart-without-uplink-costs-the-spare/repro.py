"""A follower without a line to other offices restarts. Later one other replica dies. A majority and all keepers run. The control leaves the restart out."""
from saved import *
def main(binary, folder, control):
    f = Trial(binary, folder, "ABC", closes=55)
    need(states(f.cast("A", 0, 25, {"rail": "yes"}, Lodge=True, Stay=True))["saved"] == 25, "the first voters got no receipts")
    leader = f.leader("A"); lone, other = [r for r in f.of("A") if r != leader]
    f.cut([lone], f.of("B", "C", "LV"))
    if not control: f.stop(lone); f.start(lone)
    time.sleep(6); need(states(f.cast("A", 25, 3, {"rail": "yes"}, Lodge=True, timeout=10))["saved"] == 3, "no service beside the first fault")
    f.stop(other); time.sleep(4)
    got = states(f.cast("A", 30, 10, {"rail": "no"}, Lodge=True, timeout=20)); f.say("ten voters:", dict(got))
    said = {r: f.get(r, "/healthz")[1].decode().strip() for r in (leader, lone)}; f.say(said)
    print(f.run("monitor", check=False).stdout)
    seal = f.seal("A", "rail", f.referenda["rail"]["closes"] + f.overtime + 10 - time.time()); f.say("the seal:", seal and {k: v for k, v in seal.items() if len(v) < 40}); f.say(f.health("A"))
    if got["saved"] < 10: return f"two of three replicas and all keepers run, and {got['saved']} of 10 voters get a receipt in 20 s. The leader says {said[leader][:150]!r}, and the town has {'a' if seal else 'no'} seal"
repro(main)
