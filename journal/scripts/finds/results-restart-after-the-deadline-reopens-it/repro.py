"""The control restarts nobody."""
from common import *
def main(binary, folder, control):
    town = dict(parent="LV", size=100)
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); f.driver()
    t, T = int(time.time()) + 1, 15
    f.freeze({"rail": dict(district="LV", opens=4, more=f"deadline = {stamp(t + T)}")}, last_call=110, overtime=10)
    f.boot(); f.at(4.5); f.cast("A", 0, 20, {"rail": "yes"}, Lodge=True)
    f.at(T + 60); need(vote(f, "a latecomer", "A-60", "rail=no").returncode == 2, "she was served")
    if not control: leader = f.leader("A"); f.stop(leader, how=signal.SIGTERM); f.start(leader)
    f.at(T + 100); late = vote(f, "the same latecomer", "A-60", "rail=no", "--lodge")
    print(need(f.seal("A", "rail", 60), "no seal")); f.seal("LV", "rail", 20); said = f.do("results", "rail").said
    if late.returncode == 0: return "a restart 60 s after the deadline lets in, 40 s later, a latecomer who had been refused" + ", and the results name no interruption" * ("nterrupt" not in said)
repro(main)
