# A busy town's last voter loses her signal for good, on an evening on which nothing else goes wrong.
# At A that happens as she lodges, and at B just after her receipt has come. Both must close on time, with no mark.
# It is the calm twin of clients/lodger-cut-off-leaves-no-mark, and uses that script's library.
import os, sys; sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from voters import *

WAY = .04  # each way between the voters and a town, in seconds


class OneVoterCut(Fed):
    """It notes the ports from which voters dial, and can drop all packets of some."""
    dialled, mute, deaf = [], frozenset(), frozenset()
    def delay(s, tun):
        held = collections.deque()
        while True:
            if select.select([tun], [], [], max(held[0][0] - time.time(), 0) if held else None)[0]:
                packet = os.read(tun, 65536)
                if packet[9] == 6 and packet[33] == 2: s.dialled.append(packet[20:22])
                if packet[20:22] not in s.mute: held.append((time.time() + WAY, packet))
            while held and held[0][0] <= time.time():
                packet = held.popleft()[1]
                if packet[12:20] in s.lags and packet[22:24] not in s.deaf: os.write(tun, packet)


def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = OneVoterCut(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    f.freeze({"rail": dict(district="LV", opens=3, closes=150)}, patience=3.5, last_call=105, overtime=30)
    f.boot(); sleep_until(f.t0 + 3.5)
    for o in "AB": f.cast(o, 0, 20, {"rail": "yes"}); f.lag(["voters"], f.replicas[o], WAY)
    for o, at in ("A", 15), ("B", 27):
        sleep_until(f.t0 + at); f.cast(o, 20, 25, {"rail": "yes"}, Lodge=True); time.sleep(1); f.dialled.clear()
        args = ["--code", f.codes[o + "-100"], "--wallet", f"wallets/{o}-100", "--lodge", "rail=no"]
        last = subprocess.Popen(f.inside("voters") + [binary, "vote", *args], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True); f.others.append(last)
        need(any(line.startswith("Lodging") for line in last.stderr), "she was not asked to lodge"); spawn(last.stderr.read)
        if o == "B": time.sleep(WAY)  # her ballot is on its way
        if not control: f.mute |= set(f.dialled)
        if o == "B": need(last.wait(5) == 0, "she has no receipt")
        if not control: f.deaf |= set(f.dialled)
        last.kill()
    wrong = []
    for o in "AB":
        seal = need(f.seal(o, "rail", f.t0 + 200 - time.time()), "no seal"); print(seal)
        if "cut-short" in seal: wrong.append(f"{o} has a mark, and was sealed after {time.time() - f.t0 - 150:.0f} s")
    return "; ".join(wrong)

repro(main)
