from ops import *

def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=4, closes=20)}, last_call=5, overtime=20); f.boot(); f.lock_backup("A"); f.at(4.5)
    f.must("init", "spare", *["--replace"] * (not control), "--fingerprint", f.fingerprint, "--secrets", "A/keys/replica-2.secrets", *f.roll("A"))
    f.cast("A", 0, 24, {"rail": "yes"}); need(f.seal("LV", "rail", 60), "no total")
    need(f.certify("rail", yes=24, no=0).returncode == 0, "nothing was certified"); f.must("archive", "archive"); f.stop(*f.servers)
    whole = open("A/keys/replica-2.secrets", "rb").read()
    said = f.must("secrets", "destroy", "A/keys", "A.backup", "--archive", "archive", "--refuse-notices", "--record", "A.destroyed", *KEYS).said
    if "no copy left" in said and open("spare/secrets", "rb").read() == whole:
        return "the record says that no copy is left, and the directory that init made at this machine has its whole secrets"

repro(main)
