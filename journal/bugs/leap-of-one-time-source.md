# A leader whose time source leapt ahead closed its town's vote

**Found by** a model that shifted the clocks of real processes. No real machine's clock was touched.

**How it showed.** The leader's time of day and steady clock both jumped by an hour. It proposed the close, which its followers refused until the true closing time, and nothing behind it could commit. None of 70 voters was served.

**Cause.** The agreed time and the peers' clocks are kept as offsets from the steady clock, so all of them leapt too. Once one peer was heard again, two clocks differed, and the time went on as last agreed.

**Fix.** A leap looks just like a pause: a gap on the steady clock. After one of 2 s, a peer's clock counts only from a message that echoes a time beyond the gap. The old time is dropped, and not passed on to followers.
If the fresh clocks differ, the witnesses' decide, as at a start. Until then the replica does not know the time.

That was not quite enough. A voter who joined in that moment had the line look at its own last offset, and a question that was due within the hour opened for good. An opening now needs a time that has just been agreed.

We did not have followers depose a leader whose close they refuse. Its longer log would let it win again, and with the fix it proposes no such close.

**Cost.** After a real pause, the time is unknown for one more round trip.

**What remains.** A leap of under 2 s is not seen, which is within the skew that a close is allowed. A steady clock that runs fast without a gap was [mended later](fast-time-source.md).

**Tests.** `replica.TestLeapOfOneTimeSourceNeverMovesTheClock`, `TestALeapOfOneTimeSourceCostsNoVote` and `TestALeapOfTheLeadersTimeSourceOpensNothingEarly`.
