"""A desk refuses the card of one who has voted online, and an accepted loss then gives up her lodgement. CASE=held leaves it held at the close."""
from saved import *

def main(binary, folder, control):
    f = Trial(binary, folder, "ABC", closes=58); f.lock_backup("A"); held = os.environ.get("CASE") == "held"
    def order(*args):
        p = f.official(*args, *KEYS); need(p.returncode == 0, p.said)
    def lodge(first, count, choice="yes"): return states(f.cast("A", first, count, {"rail": choice}, timeout=6, Lodge=True, Stay=True))["saved"]
    # The batch has 20 or 30 members. Where the town keeps 25 of 30, it gives the batch up.
    lodge(0, 20); lodge(20, 5); f.run("keygen", "post"); order("desk", "delegate", "post.pub", "--office", "A", "--without-cards")
    open("tray.csv", "w").write("id\nA-200\n" + ("" if control else "A-22\n"))
    f.say(f.official("desk", "scan", "--list", "tray.csv", "--tray", "post", *f.desk("A"), "--key", "post.key").said)
    time.sleep(12); f.off("C"); time.sleep(4); lodge(25, 30)
    need(wait_for(lambda: all(f.get(k + "/0", "held-pools/A/rail")[1][:4] == formats.u32(1) for k in ("B", "LV")), 8), "the batch is not recorded")
    f.off("A", "B", "LV"); f.rebuild("A"); f.on("A", "C"); need(not f.comes_up(4), "A started by itself")
    for t in [spawn(order, "leave-out", k, "--office", "A", "--accept-loss") for k in ("B", "LV")]: t.join()
    f.on("B", "LV"); need(f.comes_up(15), "A takes no votes")
    got = 0 if held else lodge(100, 25, "no"); f.say(got, "new voters have receipts")
    seal = f.total()
    if not seal: return f"{got} voters got receipts after the loss, and the town never seals: " + subprocess.getoutput("grep -h 'no share' B/?.log | tail -1")
    f.say("the total is", seal["counts"], "and paper is", f.seal("A", "rail", 3)["paper"])
    if int(seal["counts"].split()[1]) < got: return "the total is " + seal["counts"]
    if (audit := f.run("audit", check=False)).returncode: return "the audit fails: " + audit.stdout[-300:]

freeze = Trial.freeze
Trial.freeze = lambda s, referenda, **how: freeze(s, referenda, **how | dict(batch=20 if os.environ.get("CASE") == "held" else 30))
repro(main)
