"""A rebuilt town has one empty keeper and one dark. Its status says that the wait ends once the dark one answers."""
from saved import *

def main(binary, folder, control):
    f = Trial(binary, folder, "ABC", closes=90); f.night(); f.newest(); f.off("A", "B", "C"); f.put_back("A")
    if not control:
        for r in f.of("B"): f.replace(r)
    f.on("A", "B"); f.comes_up(7); promised = any("The wait ends once they answer" in x for x in f.health("A"))
    f.on("C")
    if not f.comes_up(20) and (promised or any("have them started" in x for x in f.health("A"))):
        return f"every server runs, and A still waits (an end was promised: {promised}). It says {f.health('A')}"

repro(main)
