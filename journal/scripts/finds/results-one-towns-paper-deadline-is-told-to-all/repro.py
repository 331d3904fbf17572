"""The control extends nothing."""
from common import *
def main(binary, folder, control):
    town = dict(parent="LV", size=100); os.environ["TZ"] = "UTC"
    f = Vote(binary, folder, {"LV": {}, "A": town, "B": town, "C": town}); t = (int(time.time()) // 3600 + 2) * 3600
    f.freeze({"rail": dict(district="LV", opens=2, more=f"deadline = {stamp(t)}\npaper_deadline = {stamp(t + 3600)}\npaper_closes = {stamp(t + 7200)}")}, last_call=720, overtime=600)
    f.boot(); f.at(3)
    if not control: need(f.extend("A", "rail", t + 4 * 3600 - f.t0, "--paper").returncode == 0, "no extension"); time.sleep(2)
    said = f.do("results", "rail").said; told = need(re.search(r"handed in by.*?(\d\d:\d\d)", said), "no deadline for paper")[1]
    if told != stamp(t + 3600)[11:16] and "some places" not in said:
        return f"only A is extended, and the district's results tell all to hand in their ballots by {told}, though the desks of B and C close at {stamp(t + 7200)[11:16]}"
repro(main)
