from remote import *
def main(binary, folder, control):
    town = dict(parent="LV", size=200); names = dict(A="calm", B="follower loses 15%", C="one route loses 40%", D="one route lags 1.2s", E="leader loses 15%", F="follower loses 40%", G="one route cut", H="follower lags .5s")
    f = Remote(binary, folder, {"LV": {}} | {o: town for o in names})
    f.freeze({"rail": dict(district="LV", opens=12, closes=200)}, last_call=5, overtime=40); f.boot(); sleep_until(f.t0 + 12.5)
    L = {o: f.leader(o) for o in names}; X = {o: next(r for r in f.replicas[o] if r != L[o]) for o in names}
    term = lambda: {o: max(f.status(r).get("term", 0) for r in f.replicas[o]) for o in f.offices}; before = term()
    f.cut([X["B"], L["E"]], f.servers, how="lossy"); f.lag([L["D"]], [X["D"]], 1.2); f.cut([L["G"]], [X["G"]]); f.lag([X["H"]], f.replicas["H"], .5)
    for a, b in [(L["C"], X["C"])] + [(X["F"], r) for r in f.replicas["F"] if r != X["F"]]:
        for p, q in (a, b), (b, a): sh(f"nft add rule ip t f ip saddr {f.ip[p]} ip daddr {f.ip[q]} numgen random mod 100 '<' 40 drop")
    end = time.time() + 60; worst = {}
    def clerk(o):
        for i in range(100):
            if time.time() > end: break
            f.vote(f"{o}-{i}", "rail=yes", "--lodge", timeout=20); t = time.time()
            a = f.official("voted", f"{o}-{100+i}", *f.desk(o), timeout=20); p = f.official("cancel", f"{o}-{100+i}", "--cause", "paper", *f.desk(o), *KEYS, timeout=20)
            worst[o] = max(worst.get(o, 0), round(time.time() - t, 1) + 100 * bool(p.returncode or a.returncode)); time.sleep(2.5)
    for t in [spawn(clerk, o) for o in names]: t.join()
    after = term()
    print(os.path.basename(binary), "; ".join(f"{names.get(o, o)}: h{sum(open(r + '.log').read().count('hands over') for r in f.replicas[o])} t{after[o]-before[o]} {worst.get(o)}s" for o in f.offices))
repro(main)
