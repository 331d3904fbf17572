"""A's operator restores its machines while a second operator is dark. A knows of its loss, and takes orders for the two dark keepers."""
from saved import *

def main(binary, folder, control):
    f, north, south, west = three_operators(binary, folder, closes=85); f.night()
    f.early += states(f.cast("A", 100, 3, {"rail": "yes"}, Lodge=True))["saved"]; time.sleep(12)  # every keeper gets more than the backups have
    f.cut(f.of("A"), f.of(*west))  # so that west surely lags, as it does by up to 10 s anyway
    f.newest(); f.off(*north, *south); f.cut(f.of("A"), f.of(*west), False)
    f.put_back(*(["A"] if control else north)); f.on(*north)
    need(not f.comes_up(8), "A started by itself")
    f.say("A/0 logged:", [l[:260] for l in open("A/0.log") if "ERROR" in l][-1:])
    def order(k):
        p = f.official("leave-out", k, "--office", "A", *KEYS, *["--accept-loss"] * bool(os.environ.get("ACCEPT")), timeout=15)
        f.say("leave-out", k, "exits", p.returncode, p.said.strip()[:200])
    for t in [spawn(order, k) for k in f.keepers if k in south]: t.join()
    if f.comes_up(5): f.vote_again()
    bug = f.judge(); town = need(f.seal("A", "rail", 5), "no seal"); f.say("A's seal has the lines", list(town))
    if bug and not any("loss" in k for k in town): return bug + "; no seal names a loss"

repro(main)
