# Waiting voters never got quieter

**Found by** a model that had not written the code, in a power cut at a third of the full size, and then on one machine.

**How it showed.** Two of ten machines lost power for 45 s at the peak. Their three towns had no leader until about 80 s after the power was back, and over 2,000 of 17,000 voters were refused at the hard stop. The links of the two machines stayed full, although nobody new came.

**Cause.** A voter paused for at most 2 s if a door said that it had no leader, and for at most 6 s once she had a ticket. She then dialled every door again, and the kernel repeated each unanswered dial every second. Only the voters of large offices ever made single dials. So the load grew with the backlog, and kept the replicas from electing the leader for whom it waited. Notices, failed enquiries and the question whether a refusal is seconded had loops of their own, with fixed pauses.

**Fix.** Every office's voters search in one way. After 5 s of quick rounds they make single dials, as far apart as the way back allows (`voter/pace.go`). A notice is taken round at the same pace, and a failed enquiry is repeated at one door, after a growing pause. Pauses shrink before the hard stop. No format has changed. [single-dials](../single-dials.md) has the options and all runs.

**Tests.** Four tests in `voter/quiet_test.go` count dials and packets in virtual time, and fail without the fix: `TestTheLongerAVoterWaitsTheLessSheSends`, `TestANoticeThatFindsNoOfficeSendsLittle`, `TestAFoyerWhoseEnquiriesAreDroppedAsksEverLess` and `TestNobodySleepsThroughTheHardStopOfAnOfficeThatHasRoom`. `TestAVoterIsBackWithinTheWayBackFromEveryKindOfTrouble` passes before and after, and guards the close.

**What failed on the way.** Pauses of up to a minute broke the demand that a voter of a large office with no dead door is always back within the way back. Halving the pauses before the hard stop sent a full office more dials than before.

**Cost.** A voter was back within 2 s of any time without a leader. That is now a third of that time, up to 9 s, or up to 30 s while her office cannot close yet. A dead door doubles it. A voter with a wrong clock can miss an office that is back just before its hard stop, which is an open bug. A crowd therefore returns thinly, and more of it lodges where it would have filled a run. After 30 s of silence, a voter whose round trip is over a second can wait for 90 s more at a small office too, but not in the two minutes before the earliest close.
