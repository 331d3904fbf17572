"""OLD may name a binary of 0.10.0, which only freezes the vote. PREVIOUS is 0.11.0. The control freezes the vote with 0.11.0 (manifest 6)."""
from ops import *
R11 = os.environ.get("PREVIOUS", __import__("os").environ["OLD"])
def main(binary, folder, control):
    town = dict(parent="LV", size=200)
    f = Vote(R11 if control else old_release(folder), folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=300)}, last_call=5, overtime=10)
    f.binary = R11; f.boot(); f.at(4.5)
    need(states(f.cast("A", 0, 25, {"rail": "yes"}))["saved"], "nobody could vote")
    host = [f"{o}/0" for o in f.offices]; wrong = []
    def put(program):
        f.stop(*host, how=signal.SIGTERM); f.binaries = dict.fromkeys(host, program); f.start(*host); time.sleep(2)
        ok = f.ready(25)
        for r in f.replicas["A"]: print(r, f.get(r, "/healthz"), "term", f.status(r).get("term"), flush=True)
        return ok
    f.must("may-stop", *host, "--wait", "30s")
    if not put(binary): wrong.append("the first upgraded host never rejoins")
    if not put(R11):
        wrong.append("taken back to 0.11.0, it still does not rejoin")
        f.stop("A/1"); print("A/1 dies:", after := states(f.cast("A", 30, 3, {"rail": "yes"}, timeout=20, Lodge=True)))
        if not after["saved"]: wrong.append("one more dead replica then stops the town")
    return "; ".join(wrong)
repro(main)
