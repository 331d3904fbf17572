from desk import *


def main(binary, control):
    v = Vote(binary, CANTON); v.freeze({"rail": dict(district="GR")}, 600, 700, top='waive = ["shared-backups", "second-page"]'); v.open(); v.desk("A")
    card = v.cards("A")[50]
    seen = Clerk(v, "--key", "desk-A.key").browse(os.path.join(os.path.dirname(__file__), "scan.mjs"), card, card, "" if control else " ".join(str(v.procs[r].pid) for r in of(v, "A")))
    need("A-50" in seen["text"], "the first card got no answer")
    if "Refuse" not in seen["text"]: return "two envelopes have the same card, and the page says only Accept"


repro(main)
