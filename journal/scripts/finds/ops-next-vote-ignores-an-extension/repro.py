"""The control plans the first vote with the later closing time, in place of extending it."""
from ops import *
def main(binary, folder, control):
    town = dict(parent="LV", size=120)
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town})
    f.freeze({"rail": dict(district="LV", opens=2, closes=86400 if control else 12)}, last_call=5, overtime=6); f.boot(); f.at(2.5)
    if not control: need(f.extend("LV", "rail", 86400).returncode == 0, "no extension")
    f.at(14); need("held" in f.vote("A-1", "rail=yes").said(), "the first vote is not open")
    os.makedirs("next/entries"); os.makedirs("next/rolls")
    for o in f.offices:
        f.run("secrets", "renew", f"{o}/keys", "--out", f"next/{o}"); shutil.copy(f"next/{o}/{o}.json", "next/entries")
        if o in f.towns: f.run("roll", "import", "residents.csv", "--office", o, "--out", f"next/{o}-voters"); shutil.copy(f"next/{o}-voters/roll", f"next/rolls/{o}")
    open("next/plan.toml", "w").write(f'version = 4\nname = "Next"\ntime_zone = "UTC"\n[small_rolls]\nonline_percent = 100\n[[referendum]]\nid = "road"\nquestion = "Shall a road be built?"\n'
        f'district = "LV"\noptions = ["yes", "no"]\nopens = {stamp(f.t0 + 3600)}\ncloses = {stamp(f.t0 + 40000)}\n[earlier.{f.fingerprint[:8]}]\nrail = "finished"\n')
    p = f.do("manifest", "freeze", "next/plan.toml", "--tree", "tree.csv", "--entries", "next/entries", "--rolls", "next/rolls", "--key", "organiser.key", "--follows", "manifest", "--out", "next/manifest")
    if p.returncode == 0: return "freeze accepts a vote that runs wholly inside the extended one, on the same addresses"
    need("needs the server" in p.said, p.said)
repro(main)
