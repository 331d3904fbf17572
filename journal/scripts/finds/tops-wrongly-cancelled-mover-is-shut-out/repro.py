"""In the control Anna does not move, and A makes the same mistaken cancellation."""
from common import *
def main(binary, folder, control):
    town = dict(parent="LV", size=120); anna = ["--id", "A-50", "--name", "Person 50 of A"]
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    plan = lambda: {q: dict(district="LV", opens=3, closes=900) for q in ("rail", "road")}
    f.freeze(plan()); f.boot(); f.at(3.5)
    f.run("keygen", "desk"); f.must("desk", "delegate", "desk.pub", "--office", "A", *KEYS, quiet=True); open("cards.csv", "w").write("id\nA-50\n")
    need("ACCEPT" in f.must("desk", "scan", "--list", "cards.csv", "--referendum", "rail", *f.desk("A"), "--key", "desk.key").said, "no paper ballot")
    home = "A" if control else "B"
    if not control:
        left = re.search(r"--moved (\S+)", f.must("cancel", "A-50", "--cause", "moved", "--to", "B", *f.desk("A"), *KEYS).said)[1]
        f.must("admit", "reserve-1", "--moved", left, *anna, *f.desk("B"), *KEYS)
    f.must("cancel", "A-50", "--cause", "other", *f.desk(home), *KEYS)  # by mistake
    f.must("withdraw", "LV", "--reason", "A misprint", *KEYS)
    # The register has her at her present town.
    text = open("residents.csv").read(); open("residents.csv", "w").write(text.replace("Person 50 of A,A", "Person 50 of A," + home))
    for o in f.towns:
        f.must("roll", "import", "residents.csv", "--office", o, "--reserve", 200, "--corrects", "manifest", "--earlier", f"{o}/voters", "--out", f"{o}/next", quiet=True)
        print(o, "leaves out:", open(f"{o}/next/left-out.csv").read().splitlines()[1:])
    f.stop(*f.servers, how=signal.SIGTERM); os.rename("manifest", "first")
    for o in f.towns:
        os.rename(f"{o}/voters", f"{o}/first"); os.rename(f"{o}/next", f"{o}/voters"); os.remove(f"rolls/{o}"); shutil.copy(f"{o}/voters/roll", f"rolls/{o}")
        for name in "letters", "reserve":
            for row in csv.DictReader(open(f"{o}/voters/{name}.csv", encoding="utf-8-sig")): f.codes[row["id"] if name == "letters" else f"{o}-{row['id']}"] = row["credential"]
    for r in f.servers: os.rename(r, r + ".first")
    run = f.run; f.run = lambda *a, **k: run(*a, *["--replaces", "first"] * (a[:2] == ("manifest", "freeze")), **k)
    f.freeze(plan()); f.boot(); f.at(3.5)
    need("rail of the vote" in (shown := f.run("manifest", "show", "manifest").stdout) and "repeated as rail" in shown, "rail is not repeated")
    # She gets no letter, and complains. guides/desk.md: "A resident who was wrongly left off the list counts as a newcomer too."
    ways = [f.do("admit", "reserve-2", "--new", *more, *anna, *f.desk(o), *KEYS) for o in dict.fromkeys([home, "A"]) for more in ([], ["--never-moved"])] if not control else []
    ways += [f.do(*order, *f.desk(o), *KEYS) for o in dict.fromkeys([home, "A"]) for order in (["cancel", "A-50", "--cause", "moved", "--to", "AB"[o == "A"]], ["reinstate", "A-50"])[control:]]
    if control: ways += [f.do(*order, *f.desk("A"), *KEYS) for order in (["cancel", "A-50", "--cause", "other"], ["reinstate", "A-50"], ["cancel", "A-50", "--cause", "paper"])]; need("road" in ways[-1].said and not ways[-1].returncode, "no ballot")
    if all(p.returncode for p in ways): return "each town refuses her and points to the other, so she can get no ballot on road, on which she has not voted"
repro(main)
