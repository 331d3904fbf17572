"""The control leaves out the one punctual voter whose own network is down over rail's deadline."""
from common import *
def main(binary, folder, control):
    town = dict(parent="LV", size=300)
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    t, T, U = int(time.time()) + 1, 25, 125
    f.freeze({"rail": dict(district="LV", opens=4, more=f"deadline = {stamp(t + T)}"), "road": dict(district="LV", opens=4, more=f"deadline = {stamp(t + U)}")}, last_call=25, overtime=10)
    f.boot(); f.at(4.5); f.cast("A", 0, 20, {"rail": "yes", "road": "yes"}, Lodge=True); f.cut(["voters2"], f.servers)
    def trickle():  # so that the town has no lull
        for i in range(2 * (T + 14)):
            if i >= 14: f.at(i / 2); start_vote(f, f"A-{100 + i}", "road=yes", "--lodge")
    spawn(trickle); f.at(T - 6)
    if not control: p = start_vote(f, "A-50", "rail=yes", "--lodge", network="voters2", timeout=40)
    f.at(T + 5); f.cut(["voters2"], f.servers, on=False)
    if not control: need(told(f, "the punctual voter", p).returncode == 0, "she was not served")
    need(f.seal("A", "rail", 70), "rail has no seal")
    f.at(U + 21); late = vote(f, "first comes 21 s after road's deadline", "A-60", "road=no", "--lodge")
    seal = need(f.seal("A", "road", 40), "road has no seal"); print(seal); sh("grep -h 'an interruption' A/*.log")
    need("interrupted" not in seal, "the town had trouble")
    if late.returncode == 0: return f"a calm town counts a latecomer under a clean seal ({seal['counts']}), since one voter was slow at another question's deadline"
repro(main)
