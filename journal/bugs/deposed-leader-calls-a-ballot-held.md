# A leader that was cut off called a withdrawn ballot held

**Found by** a model that had not written the code, on separate processes.

**How it showed.** The new leader withdrew six held ballots, by a cancellation and a reinstatement each. For five seconds the old leader, which voters still reached, told them that those were held. Their new choices were never cast.

**Cause.** A repeat was answered from the leader's own log, with the signatures that it already had.

**Fix.** A leader calls a ballot held only if it is known to have led since the voter's join: it has logged a lodgement of that join or a later one, or a majority has answered its roll call (`line/roll_call.go`). A saved ballot cannot be withdrawn, and needs neither.

**Cost.** A held voter's later visit takes one more round trip between the replicas, and gets no statement without a majority.

**What remains.** The statement has no date, so a lying leader can still repeat an old one.

**Test.** `simulation.TestALeaderThatIsCutOffCallsNoBallotHeld`.
