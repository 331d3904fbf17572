# Both recounts passed a return with more ballots than its town's log allows

**Found by** a model that had not written the code, which signed a false return into a real archive.

**How it showed.** A town's log had 20 residents on paper, and its return had 90. That turned the outcome. With an empty book at the town, which nobody signs, both recounts passed.

**Cause.** A return was held against the log only while the town's own book was replayed, or if it had passed the town by. It also escaped if the town showed no orders from after its close.

**Fix.** Every return that counts is held against its town's log, from the district's book. If the later orders are not known, the seal alone must bear the return out, or the recount is incomplete.

**Cost.** An archive without a town's late orders now exits with 3 if that town's return needs them, where it passed with a note.

**Tests.** The case "B has 5" of `TestTheAuditOfPaperFindsEachForgery`, and `TestTheAuditOfPaperMissesTheOrdersThatAReturnRestsOn`. The second verifier reads both archives.
