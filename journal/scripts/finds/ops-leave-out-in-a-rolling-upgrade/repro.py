"""PREVIOUS is 0.11.0. One host after another gets BINARY, as the guide says. The control finishes the upgrade before the keepers fail."""
from ops import *
R11 = os.environ.get("PREVIOUS", __import__("os").environ["OLD"])
def main(binary, folder, control):
    town = dict(parent="LV", size=200)
    f = Vote(R11, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=600)}, last_call=5, overtime=10); f.boot(); f.at(4.5)
    need(states(f.cast("A", 0, 25, {"rail": "yes"}))["saved"], "nobody could vote")
    for r in f.replicas["A"] if control else [next(r for r in f.replicas["A"] if r != f.leader("A"))]:
        f.must("may-stop", r, "--wait", "30s"); f.stop(r, how=signal.SIGTERM); f.binaries = {**f.binaries, r: binary}; f.start(r); time.sleep(1); need(f.ready(), "not ready")
    print("leader", f.leader("A"), "upgraded", list(f.binaries))
    f.stop(*f.replicas["B"], *f.replicas["C"]); print(states(f.cast("A", 30, 2, {"rail": "yes"}, timeout=5, Lodge=True)))
    done = [f.do("leave-out", k, "--office", "A", *KEYS, timeout=15).returncode for k in "BC"]
    after = states(f.cast("A", 40, 2, {"rail": "yes"}, timeout=20, Lodge=True)); print(after)
    for r in f.replicas["A"]: print(r, f.get(r, "/healthz"), f.status(r).get("applied"))
    if after["saved"] < 2: return f"after orders for both dead keepers (exit {done}) the town saves nothing"
    if any(b"has lied" in f.get(r, "/healthz")[1] for r in f.replicas["A"]): return "the upgraded replica says that its honest leader has lied, and follows no further"
repro(main)
