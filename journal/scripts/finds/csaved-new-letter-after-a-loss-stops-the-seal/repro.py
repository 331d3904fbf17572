"""After an accepted loss, officials give a new letter to a member of a batch that is given up. CASE=move has a mover admitted again."""
from saved import *

def main(binary, folder, control):
    f = Trial(binary, folder, "ABC", closes=55); f.lock_backup("A"); moves = os.environ.get("CASE") == "move"
    def order(*args):
        p = f.official(*args, *KEYS); f.say(*args[:2], "exits", p.returncode, p.said.strip()[:100]); need(p.returncode == 0, p.said); return p.said
    def admit(letter): order("admit", letter, "--id", "mover-" + letter, "--name", "A Mover", "--moved", departure, *f.desk("A"))
    f.cast("A", 0, 10, {"rail": "yes"}, timeout=4, Lodge=True); time.sleep(5); f.off("C"); time.sleep(4)
    if moves: departure = re.search(r"--moved (\S+)", order("cancel", "B-0", "--cause", "moved", "--to", "A", *f.desk("B")))[1]; admit("reserve-1")
    f.vote("A-reserve-1" if moves else "A-10", "rail=yes", "--lodge", timeout=3).wait()
    f.cast("A", 11, 30, {"rail": "yes"}, Lodge=True)
    need(wait_for(lambda: all(f.get(k + "/0", "held-pools/A/rail")[1][:4] == formats.u32(1) for k in ("B", "LV")), 8), "the batch is not recorded")
    f.off("A", "B", "LV"); f.rebuild("A"); f.on("A", "C"); need(not f.comes_up(4), "A started by itself")
    for t in [spawn(order, "leave-out", k, "--office", "A", "--accept-loss") for k in ("B", "LV")]: t.join()
    if not moves and not control: order("cancel", "A-10", "--cause", "lost", "--replacement", "reserve-2", *f.desk("A"))
    f.on("B", "LV"); need(f.comes_up(15), "A takes no votes")
    if moves and not control: admit("reserve-2")
    if not control: f.say("the new letter exits", f.vote("A-reserve-2", "rail=no", "--lodge", timeout=3).wait())
    got = states(f.cast("A", 100, 25, {"rail": "no"}, timeout=8, Lodge=True, Stay=True))["saved"]; f.say(got, "new voters have receipts")
    seal = f.total()
    if not seal: return f"{got} voters got receipts after the loss, and the town never seals: {f.health('A')[0][:220]}"
    f.say("the total is", seal["counts"])
    if int(seal["counts"].split()[1]) < got: return "the total is " + seal["counts"]

repro(main)
