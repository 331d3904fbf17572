"""A joined sheet has a second status column under the name that the joining program gave it. CONTROL=1 calls it status_y."""
from fed import *
def main(binary, folder, control):
    town = dict(parent="LV", size=60); f = Fed(binary, folder, {"LV": {}, "A": town, "B": town})
    f.freeze({"rail": dict(district="LV", opens=3, closes=12, paper_closes=12)}, last_call=4, overtime=8, top="paper_floor = 1"); f.boot()
    need(f.seal("LV", "rail", 40), "no total"); filed = []
    for o, heading in ("A", "status_right"), ("B", "Tabelle2.status"):
        open("s.csv", "w").write(f"town,received,yes,no,blank,status,{'status_y' if control else heading}\n{o},0,0,0,0,ok,counting\n")
        p = f.official("return", "--sheet", "s.csv", "--referendum", "rail", *KEYS); print(p.said.strip())
        if p.returncode == 0: filed.append(heading)
    if filed: return f"a row that says 'counting' under {filed} is filed"
repro(main)
