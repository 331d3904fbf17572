"""The entries that a town loses have its close, and its holders have recorded that closing. It then goes on in its overtime."""
from saved import *

def main(binary, folder, control):
    f = Trial(binary, folder, "ABC", closes=30 + 30 * control); f.lock_backup("A"); f.night(); f.off("C"); time.sleep(4)
    need(states(f.cast("A", 25, 15, {"rail": "yes"}, Lodge=True))["saved"] == 15, "no receipts without C")
    if not control: sleep_until(f.t0 + 36)
    f.say([{k: v for k, v in r.items() if k != "shutting"} for r in f.status("A/0").get("referenda", [])])
    f.off("A", "B", "LV"); f.rebuild("A"); f.on("A", "C"); need(not f.comes_up(4), "A started by itself")
    def order(k): f.say("leave-out --accept-loss", k, "exits", f.official("leave-out", k, "--office", "A", *KEYS, "--accept-loss", timeout=10).returncode)
    for t in [spawn(order, k) for k in ("B", "LV")]: t.join()
    f.on("B", "LV"); f.comes_up(8)
    got = states(f.cast("A", 100, 25, {"rail": "no"}, timeout=8, Lodge=True, Stay=True))["saved"]; f.say(got, "new voters have receipts")
    seal = f.seal("LV", "rail", 75); f.say("A says", f.health("A"))
    if not seal: return f"{got} voters got receipts after the loss, and there is no total: {f.health('A')[0][:220]}"
    f.say("the total is", seal["counts"])
    if int(seal["counts"].split()[1]) < got: return f"{got} voters got receipts for no after the loss, and the total is " + seal["counts"]

freeze = Trial.freeze
Trial.freeze = lambda s, referenda, **how: freeze(s, referenda, **how | dict(overtime=60))
repro(main)
