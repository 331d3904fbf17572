"""0.11.0 seals the total, and this release certifies it. The control upgrades before the failure is recorded."""
from common import *
def main(binary, folder, control):
    town = dict(parent="P", size=120)
    f = Vote(__import__("os").environ["OLD"], folder, {"LV": {}, "P": dict(parent="LV"), "A": town, "B": town, "C": dict(town, parent="LV")})
    f.freeze({"rail": dict(district="LV", opens=4, closes=24)}, last_call=5, overtime=5); f.boot(); f.at(4.5)
    saved(f.crowd("A", 0, 24, "rail=yes", timeout=12)); f.paper("B", 50, 40)
    f.must("withdraw", "B", "--reason", "Wrong letters", *KEYS); time.sleep(2)
    f.stop(*f.replicas["B"], how=signal.SIGTERM); f.servers = [r for r in f.servers if r[0] != "B"]; f.at(25)
    if control: f.upgrade(binary); time.sleep(6)
    f.must("declare-failed", "B", "--referendum", "rail", "--reason", "It is switched off", *KEYS, timeout=40); need(f.seal("LV", "rail", 40), "no total")
    if not control: f.upgrade(binary); need(f.ready(), "not ready")
    need("withdrawn" in f.hand_in("B", "rail", "--via", "P", "--reason", "It is off", "--registered", 40, yes=5, no=35).said, "return does not know of the withdrawal")
    if "carried" in f.certify("rail", "--reason", "B is off", yes=24, no=0).said: return "return refuses B's 35 noes since the vote was withdrawn, and certify then signs that it is carried"
repro(main)
