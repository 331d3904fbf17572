"""Under 0.11.0, silence leaves A only its own operator's two keepers. The new release goes on saving at those, with no order."""
from saved import *

def main(binary, folder, control):
    f, north, south, west = three_operators(binary if control else __import__("os").environ["OLD"], folder, closes=100); f.night()
    for k in [k for k in f.keepers if k not in north]: f.off(k); time.sleep(5)
    f.off(*f.offices); f.binary = binary; f.say("upgraded"); f.on(*north)
    f.comes_up(10); f.newest(timeout=6)
    f.off(*north); f.put_back(*north); f.on(*f.offices)
    if f.comes_up(20): f.vote_again()
    return f.judge()

repro(main)
