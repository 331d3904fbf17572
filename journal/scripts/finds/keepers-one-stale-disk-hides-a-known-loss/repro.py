"""Two of A's three replicas lose their disks. The third was only switched off for a while. Plain orders then drop ballots."""
from saved import *

def main(binary, folder, control):
    f = Trial(binary, folder, "ABC", closes=65); f.lock_backup("A"); f.night()
    f.off("C"); f.stop("A/2"); time.sleep(6); f.newest()
    f.off("A", "B", "LV")
    for r in ["A/0", "A/1"] + ["A/2"] * control: f.replace(r)
    f.on("A", "C"); need(not f.comes_up(7), "A started by itself")
    for t in [spawn(f.leave_out, k, 15) for k in ("B", "LV")]: t.join()
    if f.comes_up(5): f.vote_again()
    bug = f.judge(); town = need(f.seal("A", "rail", 5), "no seal"); f.say("A's seal has the lines", list(town))
    if bug and not any("loss" in k for k in town): return bug + "; no seal names a loss"

repro(main)
