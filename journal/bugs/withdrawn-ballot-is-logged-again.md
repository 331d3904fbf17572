# A lying leader could log a withdrawn ballot again

**Found by** a model that read the fix of [another bug](withdrawn-choice-cast-again.md), as a lead. A test of the ballot box confirmed it.

**How it showed.** Officials cancelled a voter whose lodgement was held, which withdrew it, and then reinstated her. A leader that had kept the lodgement logged it again before she came back. Her old choice then counted, although she had been told that it was withdrawn.

**Cause.** Replicas took any true lodgement of an entitled voter. Only her device knew not to send a withdrawn one.

**Fix.** Under manifest 7 no replica takes a lodgement that a cancellation has withdrawn (`Box.Refused`, in `judgeLodged`). That alone would have shut out a device that never heard "held", since it sends the same bytes again for ever. So the request to lodge now names the withdrawn lodgements, and the device makes a new one. It stops heeding those names once its wallet has 256 lodgements, so that a liar cannot fill it.

**Cost.** 64 bytes in the request to lodge for each such ballot of that voter.

**What remains.** Votes under manifests 5 and 6 keep the old rule, since their logs must give the same seals. A lodgement that a leader has kept back, and never logged, was never withdrawn, and it can still log that one later.

**Tests.** `ballotbox.TestAWithdrawnBallotStaysWithdrawnAfterAReinstatement` and `voter.TestAReinstatedVoterWhoHadNoAnswerLodgesAfresh`.
