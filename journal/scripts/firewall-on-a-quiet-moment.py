"""Two towns serve the same voters. Then a firewall refuses the voters of A, ten of whom begin in time and stay. Nobody more comes to B.
It counts the packets that reach each town from the voters' network, and has the third town dial all their doors every second."""
import os, sys; sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from voters import *

def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = Fed(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=3, closes=30)}, last_call=8, overtime=60)
    f.boot(); sleep_until(f.t0 + 3.5)
    for o in "AB": f.cast(o, 0, 30, {"rail": "yes"})
    need(time.time() < f.t0 + 14, "the voters were late"); sleep_until(f.t0 + 16)
    to = lambda o: f"ip saddr {f.ip['voters']} ip daddr {{ {', '.join(f.ip[r] for r in f.replicas[o])} }}"
    sh(f"nft 'add chain ip t wall {{ type filter hook forward priority 1; }}; add rule ip t wall {to('A')} ip protocol tcp counter reject with tcp reset;"
       f" add chain ip t seen {{ type filter hook forward priority 2; }}; add rule ip t seen {to('A')} counter; add rule ip t seen {to('B')} counter'")
    stayers, answered, dials = f.crowd("A", 100, 10, "rail=no", timeout=90), collections.Counter(), 0
    while time.time() < f.t0 + 33:
        dials += 3
        for o in "AB":
            for r in f.replicas[o]: answered[o] += subprocess.run(f.inside("C/0") + ["timeout", "1", "bash", "-c", f"</dev/tcp/{f.ip[r]}/{PORT}"]).returncode == 0
        time.sleep(1)
    packets = lambda chain: re.findall(r"packets (\d+)", subprocess.run(["nft", "list", "chain", "ip", "t", chain], capture_output=True, text=True).stdout)
    print("refused by the firewall", packets("wall"), "; reached A and B", packets("seen"), "; of", dials, "probes each answered", dict(answered))
    sh("nft flush chain ip t wall")
    seals = {o: need(f.seal(o, "rail", 60), "no seal") for o in "AB"}; lost = 10 - saved(stayers); print(seals)
    print("notices", next(r for r in f.status(f.leader("A"))["referenda"])["kept_out"])
    if lost and seals["A"]["uncounted"] == "0" and "cut-short" not in seals["A"]: return f"A closed on {lost} punctual voters, with no mark"

repro(main)
