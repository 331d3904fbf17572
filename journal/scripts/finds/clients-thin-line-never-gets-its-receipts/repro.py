import os, sys; sys.path.insert(0, os.path.join(os.environ.get("OPEN", __import__("os").environ["OPEN"] + ""), "clients/lib"))
from voters import *

def thin(f, network, kbit):
    """Limits what a voters network receives. The queue has 16 kB, and the servers use the congestion control that Linux has by default."""
    for r in f.replicas["A"]: sh(" ".join(f.inside(r)) + f" sh -c \"ip route change default via {HUB} dev eth0 onlink congctl cubic; ip link set eth0 gso_max_segs 1\"")
    sh(f"tc qdisc replace dev v{list(f.ip).index(network)} root tbf rate {kbit}kbit burst 1600 limit 16000")

def main(binary, folder, control):
    n, page = int(os.environ.get("QUESTIONS", 16)), os.environ.get("PAGE") == "1"
    town, questions = dict(parent="LV", size=900), [f"q{i}" for i in range(n)]
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town}); f.driver()
    if page: certify(f)
    f.freeze({q: dict(district="LV", opens=4, closes=900) for q in questions}, batch=100, floor=30, patience=30)
    f.boot(); sleep_until(f.t0 + 4.5); yes = dict.fromkeys(questions, "yes")
    if page: serve_page(f); browser = Browser(f, network="voters2"); tab = browser.tab().load()
    thin(f, "voters2", 10000 if control else int(os.environ.get("KBIT", 32)))
    for attempt in range(4):  # until she is in her neighbours' batch, and does not lodge
        who, first = f"A-{800 + attempt}", 150 * attempt
        if page:
            if attempt: tab.click("#leave")
            tab.enter(who); time.sleep(6)
            for q in range(n): tab.click(f'[name=q{q}][value="1"]')
            tab.click("#review"); tab.screen("review")
        f.cast("A", first, 35, yes, Lodge=True)  # the floor, and a sign that a batch is likely
        if page: tab.click("#cast"); said = tab.text
        else: slow = f.vote(who, *[q + "=no" for q in questions], network="voters2", timeout=150); said = lambda: open(slow.wallet + ".out").read()
        if not wait_for(lambda: re.search("Voters waiting|Waiting for other|Lodging|without a batch", said()), 15) or re.search("Lodging|without a batch", said()): continue
        say(f, "105 neighbours", str(states(f.cast("A", first + 40, 105, yes, timeout=60))))
        if "q0: has voted" in f.run("voted", who, *f.desk("A")).stdout and not re.search("Lodging|without a batch", said()): break
    else: need(False, "she got into no run")
    def answered():
        if page: tab.run('dispatchEvent(new Event("wheel"))')  # she stays at the screen
        return tab.name() == "done" if page else slow.poll() is not None
    got = wait_for(answered, 100); say(f, "the slow voter", said()[:700])
    if not got: return f"her {n} ballots are saved at a healthy office, and after 100 s of trying she has no receipt and no check code"

repro(main)
