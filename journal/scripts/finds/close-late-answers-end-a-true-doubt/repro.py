"""A busy town's voters' network fails before last call, with some voters in line. Ten more begin in time, and stay."""
import random
from voters import *

MODE, WAITERS, SLOW = os.environ.get("MODE", "slow"), int(os.environ.get("WAITERS", 4)), float(os.environ.get("SLOW", 4))

class Lossy(Fed):
    def delay(s, tun):
        s.policy = getattr(s, "policy", None); held, last, order = [], {}, itertools.count()
        while True:
            if select.select([tun], [], [], max(held[0][0] - time.time(), 0) if held else None)[0]:
                packet = os.read(tun, 65536); pair = packet[12:20]
                if pair in s.lags and not (s.policy and s.policy(packet)):
                    last[pair] = max(last.get(pair, 0), time.time() + s.lags[pair]); heapq.heappush(held, (last[pair], next(order), packet))
            while held and held[0][0] <= time.time(): os.write(tun, heapq.heappop(held)[2])

def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = Lossy(binary, folder, {"LV": {}, "A": town, "B": town}); f.driver(); A = f.replicas["A"]
    if MODE == "proxy":
        cfg = "defaults\n mode tcp\n retries 0\n timeout connect 5s\n timeout client 5m\n timeout server 5m\n timeout client-fin 30s\n timeout server-fin 30s\n"
        sh("nft 'add chain ip t n { type nat hook prerouting priority -100; }'")
        for n, r in enumerate(A):
            cfg += f"listen r{n}\n bind :{7200 + n}\n server r {f.ip[r]}:{PORT}\n"
            sh(f"nft add rule ip t n ip saddr {f.ip['voters']} ip daddr {f.ip[r]} tcp dport {PORT} dnat to {f.ip['voters2']}:{7200 + n}")
        open("haproxy.cfg", "w").write(cfg); f.others.append(subprocess.Popen(f.inside("voters2") + ["haproxy", "-db", "-n", "1000", "-f", "haproxy.cfg"]))
    f.freeze({q: dict(district="LV", opens=3, closes=139) for q in ("rail", "road")}, patience=10, last_call=102, overtime=45)
    last_call, closes = f.t0 + 37, f.t0 + 139
    f.boot(); sleep_until(f.t0 + 3.5); f.cast("A", 0, 25, {"rail": "yes"}, Lodge=True)
    if MODE != "proxy": f.lag(["voters", "voters2"], A, .02)
    def come(name, ids, at, gap, network="voters", question="rail", **visit):
        return f.drive([dict(ID=f"A-{i}", Resident=f"A-{i}", Visits=[dict(At=at + k * gap, Choices={question: "yes"}, Until=closes + 60, **visit)]) for k, i in enumerate(ids)], network, name, False)
    def ends(name): return [e["results"][0] for e in map(json.loads, open(name + ".jsonl")) if e["ev"] == "end"]
    at = max(f.t0 + 12, time.time() + 1)
    other = "voters2" if MODE == "two" else "voters"
    for p in come("a", range(30, 70, 2), at, .2, Lodge=True), come("b", range(31, 70, 2), at + .1, .2, other, Lodge=True): pass
    need(wait_for(lambda: len(ends("a") + ends("b")) == 40, 30), "the batch was not served")
    line = come("line", range(100, 100 + WAITERS), time.time(), .02, other, **(dict(question="road", Stay=True) if os.environ.get("HELD") else {}))
    need(wait_for(lambda: sum('"queued"' in l or '"joined"' in l for l in open("line.jsonl")) >= WAITERS, 3), "nobody is in line"); time.sleep(.7)
    need(not ends("line"), "they were served at once")
    mend = lambda: None
    if MODE == "two":
        f.cut(["voters2"], A); mend = lambda: f.cut(["voters2"], A, on=False)
        if not control: come("others", range(200, 200 + int(os.environ.get("OTHERS", 34))), time.time() + .5, .5, Lodge=True)
    elif MODE == "proxy":
        f.cut(["voters2"], A); f.cut(["voters"], ["voters2"]); mend = lambda: f.cut(["voters"], ["voters2"], on=False)
        if control: mend = lambda: (f.cut(["voters"], ["voters2"], on=False), f.cut(["voters2"], A, on=False))
        else: spawn(lambda: (time.sleep(8), f.cut(["voters2"], A, on=False)))
    elif control:
        f.cut(["voters"], A); mend = lambda: f.cut(["voters"], A, on=False)
    elif MODE == "slow":
        f.lag(["voters"], A, SLOW); mend = lambda: f.lag(["voters"], A, .02)
    elif MODE == "upslow":
        f.lag(A, ["voters"], SLOW, both=False); mend = lambda: f.lag(["voters"], A, .02)
    elif MODE == "loss":
        f.policy = lambda p: random.random() < float(os.environ.get("LOSS", .8)) and p[12:16] != socket.inet_aton(f.ip["voters"]); mend = lambda: setattr(f, "policy", None)
    elif MODE == "mtu":
        until = time.time() + 6; f.policy = lambda p: time.time() < until or len(p) > 1000; mend = lambda: setattr(f, "policy", None)
    say(f, "the network fails"); late = come("stay", range(150, 160), time.time() + 1, .3, other); need(time.time() + 4 < last_call, "the voters were late")
    sleep_until(closes + 10); say(f, "closed while the network was down", str(any('"msg":"closed"' in open(r + ".log").read() for r in A))); mend(); late.wait(); line.wait()
    seal = need(f.seal("A", "rail", 60), "no seal")
    for r in A:
        for l in open(r + ".log"):
            if "interruption" in l or "have answered" in l: print(r, l.strip()[:260])
    print({k: v for k, v in seal.items() if len(v) < 200 and not re.fullmatch("[0-9a-f]{64}", v)}); lost = [r for r in ends("stay") if r["state"] != "saved"]; print(lost[:1], collections.Counter(r["state"] for r in ends("line")))
    if lost and seal["uncounted"] == "0" and "cut-short" not in seal: return f"A closed on {len(lost)} punctual voters who stayed, with no mark and not-served {seal['not-served']}"
    print(f"{len(lost)} of 10 lost; mark: {'cut-short' in seal or seal['uncounted'] != '0'}")

repro(main)
