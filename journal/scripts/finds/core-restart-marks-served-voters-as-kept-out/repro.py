"""A calm town has two questions. Its last three voters answer one of them, get their receipts and say goodbye. Its leader is then restarted.
Nobody was kept out, so the seal must have no mark. CALL is the last call in seconds, and GAP the time before the restart."""
from fed import *

def main(binary, folder, control):
    town, call = dict(parent="LV", size=300), int(os.environ.get("CALL", 8)); closes = 92 + call
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town}); f.driver()
    f.freeze({q: dict(district="LV", opens=6, closes=closes) for q in ("rail", "tram")}, last_call=call)
    f.boot(); sleep_until(f.t0 + 6.5)
    need(states(f.cast("A", 0, 30, {"rail": "yes", "tram": "no"}, Lodge=True, Stay=True))["saved"] == 60, "no floor"); time.sleep(5)
    leader = f.leader("A"); need(saved(f.crowd("A", 30, 3, "rail=yes", "--lodge")) == 3, "no receipts")
    if not control: time.sleep(float(os.environ.get("GAP", 0))); f.stop(leader, how=signal.SIGTERM); f.start(leader)
    seal = need(f.seal("A", "rail", closes + 100), "no seal"); f.seal("LV", "rail", 20)
    print({k: seal.get(k) for k in ("counts", "cut-short", "not-served", "closed", "interrupted")}, "planned:", stamp(f.t0 + closes))
    print(f.run("audit", "--referendum", "rail", check=False).stdout)
    if seal.get("cut-short"): return "the seal says cut-short, although every voter who came had her receipt and had said goodbye"

repro(main)
