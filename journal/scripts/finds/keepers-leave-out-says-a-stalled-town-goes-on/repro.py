"""Two of three keepers die in turn. The officials order the first left out, and are told that the stalled town goes on."""
from saved import *

def main(binary, folder, control):
    f = Trial(binary, folder, "ABC", closes=90); f.cast("A", 0, 25, {"rail": "yes"}, Lodge=True, Stay=True)
    f.off("B"); time.sleep(6)
    if not control: f.off("C")
    f.newest(1, 6); f.say("A says", f.health("A")); p = f.leave_out("B")
    saves = f.vote("A-50", "rail=yes", "--lodge", timeout=8).wait() == 0; f.say("A says", f.health("A"))
    if p.returncode == 0 and not saves: return f"leave-out exits 0 with {p.said.strip()!r}, and A saves nothing"

repro(main)
