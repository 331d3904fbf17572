"""A rebuilt town takes orders with --accept-loss, and loses its power before it has elected a leader."""
from saved import *

def main(binary, folder, control):
    f = Trial(binary, folder, "ABC", closes=75); f.lock_backup("A"); f.night()
    f.off("C"); time.sleep(5); f.newest()
    f.off("A", "B", "LV"); f.rebuild("A"); f.on("A", "C"); need(not f.comes_up(7), "A started by itself")
    need(f.leave_out("B", 5).returncode, "a plain order was taken")
    def order(k, timeout):
        p = f.official("leave-out", k, "--office", "A", *KEYS, "--accept-loss", timeout=timeout); f.say("leave-out --accept-loss", k, "exits", p.returncode, p.said.strip()[:120])
    count = lambda: sum(open(r + ".log").read().count("recovered") for r in f.of("A"))
    before, threads, end = count(), [spawn(order, k, 6) for k in ("B", "LV")], time.time() + 10
    while count() == before and time.time() < end: time.sleep(.001)
    need(count() > before, "no replica recovered")
    if not control: f.off("A")
    for t in threads: t.join()
    if control: need(f.comes_up(5), "A did not start"); f.off("A")
    f.on("A")
    if not f.comes_up(6):
        for t in [spawn(f.leave_out, k, 12) for k in ("B", "LV")]: t.join()
    if f.comes_up(5): f.vote_again()
    bug = f.judge(); town = need(f.seal("A", "rail", 5), "no seal"); f.say("A's seal has the lines", list(town))
    if bug and not any("loss" in k for k in town): return bug + "; no seal names a loss"

repro(main)
