"""A full town loses its power for two seconds. Afterwards it is idle."""
from voters import *
MODE, STALL = os.environ.get("MODE", "all"), int(os.environ.get("STALL", 50))

def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = Fed(binary, folder, {"LV": {}, "A": dict(town, size=1000), "B": town, "C": town}); f.driver(); certify(f)
    f.freeze({"rail": dict(district="LV", opens=3, closes=3000)}, batch=24, last_call=720, overtime=600, top=f'page = "{PAGE}"')
    f.boot(); serve_page(f); sleep_until(f.t0 + 3.5); os.environ["MEMO"] = "1"
    f.cast("A", 0, 30, {"rail": "yes"})
    A = f.replicas["A"]; others, now = [r for r in f.servers if r not in A], time.time()
    def sheet():
        b = f.get("page", "/turns")[1]
        for i in range(len(b) - 24):
            at, lag, pace, usual, life = struct.unpack(">QIIII", b[i + 1:i + 25])
            if b[i] == 1 and abs(at / 1e3 - time.time()) < 1000: return f"age {time.time() - at / 1e3:.1f} s, lag {lag / 1e3:.1f} s, paces {pace / 1e3} {usual / 1e3}, life {life / 1e3} s"
        return "none"
    def narrow(on):
        for r in A:
            rule = f"add dev DEV root tbf rate {os.environ.get('RATE', '2mbit')} burst 16k latency {os.environ.get('LATENCY', '80ms')}" if on else "del dev DEV root"
            sh("tc qdisc " + rule.replace("DEV", f"v{list(f.ip).index(r)}") + "; " + " ".join(f.inside(r)) + " tc qdisc " + rule.replace("DEV", "eth0"))
    narrow(True)  # a crowd fills the town's links, so its room opens
    f.cut(A, others)  # and it can save nothing for a while
    crowd = f.drive([dict(ID=f"A-{i}", Resident=f"A-{i}", Visits=[dict(At=now + (i - 100) / 100, Choices={"rail": "yes"}, Until=now + 250)]) for i in range(100, 850)], again=False)
    need(wait_for(lambda: sheet() != "none", 45), "no room opened"); say(f, "sheet", sheet()); narrow(False); time.sleep(STALL); say(f, "sheet", sheet())
    down = [] if control else A if MODE == "all" else [f.leader("A")]
    f.stop(*down); f.cut(A, others, on=False); time.sleep(2); f.start(*down)
    need(wait_for(lambda: f.healthy(*A), 40), "the town is not back"); say(f, "the town is back"); time.sleep(22)
    status = f.status(f.leader("A")); say(f, "served, in line", f"{status['referenda'][0]['tokens_issued']} {status['queue']['length']}"); say(f, "sheet", sheet())
    say(f, "of the crowd are done", str(sum('"ev":"end"' in l for l in open("voters.jsonl"))))
    need(status["queue"]["length"] == 0, "it is not idle")
    p = say(f, "a newcomer", vote(f, "A-900", "--lodge", "rail=yes", timeout=150)); need(p.returncode == 0, "not saved")
    say(f, "saved after", f"{p.took:.0f} s"); crowd.wait()
    if p.took > 15: return f"the only newcomer at an idle town was kept in the waiting room for {p.took:.0f} s"

repro(main)
