"""A town of five has two broken routes, and its fifth replica has none to other offices. Officials give one order after another."""
from remote import *

def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = Remote(binary, folder, {"LV": {}, "A": dict(town, replicas=5), "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=6, closes=50, paper_closes=120)}, last_call=5, overtime=40, top="paper_floor = 1")
    f.boot(); sleep_until(f.t0 + 6.5)
    need(states(f.cast("A", 0, 25, {"rail": "yes"}, Stay=True))["saved"] == 25, "the voters were not served")
    leader = need(f.leader("A"), "no leader"); x, y, z, last = [r for r in f.replicas["A"] if r != leader]
    f.cut([leader], [x]); f.cut([y], [z])
    if not control: f.cut([last], [r for r in f.servers if r not in f.replicas["A"]])
    end = time.time() + 30
    for i in itertools.takewhile(lambda _: time.time() < end, range(100, 300)):
        began = time.time(); p = f.official("cancel", f"A-{i}", "--cause", "paper", *f.desk("A"), *KEYS, timeout=20)
        print(f"cancel exits {p.returncode} after {time.time() - began:.1f}s, and {f.leader('A')} leads", flush=True); time.sleep(2)
    handovers = sum(open(r + ".log").read().count("hands over") for r in f.replicas["A"]); print(handovers, "handovers")
    if handovers > 2: return f"the lead moved {handovers} times in 30 s, with no new fault"

repro(main)
