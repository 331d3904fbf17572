"""A town goes on after an accepted loss with every member of its recorded batch, and too few voters come before the close to cut that batch again."""
from saved import *

def main(binary, folder, control):
    f = Trial(binary, folder, "ABC", closes=75); f.lock_backup("A"); f.night()   # batch 20, floor 20: a cut at 40 lodgements
    f.off("C"); time.sleep(5)
    need(states(f.cast("A", 25, 15, {"rail": "yes"}, Lodge=True))["saved"] == 15, "no receipts without C")
    need(wait_for(lambda: all(f.get(k + "/0", "held-pools/A/rail")[1][:4] == formats.u32(1) for k in ("B", "LV")), 8), "the batch is not recorded")
    f.say("40 have receipts, and B and LV have recorded the first 20")
    f.off("A", "B", "LV"); f.rebuild("A"); f.on("A", "C"); need(not f.comes_up(6), "A started by itself")
    def order(k):
        p = f.official("leave-out", k, "--office", "A", *KEYS, "--accept-loss", timeout=10); f.say("leave-out --accept-loss", k, "exits", p.returncode, p.said.strip()[:120])
    for t in [spawn(order, k) for k in ("B", "LV")]: t.join()
    f.comes_up(1); f.on("B", "LV"); need(f.comes_up(15), "A takes no votes, as is safe")
    more = 15 if control else 5
    got = states(f.cast("A", 100, more, {"rail": "no"}, timeout=8, Lodge=True))["saved"]; f.say(got, "of", more, "new voters have receipts")
    seal = f.total(); f.say("A says", f.health("A"))
    if not seal: return f"the recorders bore the log out, {got} more voters got receipts, and the town never seals: {f.health('A')[0][:220]}"
    f.say("the total is", seal["counts"])
    if seal["counts"].split() != ["25", str(got)]: return "the total is " + seal["counts"]

repro(main)
