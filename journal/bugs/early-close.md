# One leader could close a vote at any time

**Found** in a review of the protocol, and listed as "not mended". A model wrote the test: a leader puts a close in place of the first run's entry, five minutes early, and both followers close.

**Cause.** The ballot box is a function of the log and has no clock, so a close was true on its leader's word.

**Fix.** A close names its closing time, and changes nothing unless that is the one in force. A follower drops an append, or a piece of a log that it copies at a restart, with a close whose time is over 2 s away, so no majority stores it,
and raises an alarm. The vote is still open when officials switch the liar off.

The follower cannot use the agreed time, which it has from its leader. It goes by its own clock, and if that says no, asks its witnesses. So a follower with a slow clock delays a close by one resend.

**Not chosen.** A close could carry a majority's signed "my clock has passed it". But a wiped replica must judge the closes of 0.7.0, which have none, and a liar would then write that older form.
Followers could also just refuse to sign the closing, but the box would be shut all the same.

**Cost.** If most of an office's clocks are fast, the replica with the right one stays behind until the true closing time. So does one with a slow clock that reaches no witness, unless an official has vouched for the office: every replica must then agree anyway.

**What remains.** A leader can close 2 s early, or at the closing time while voters are still in line. That is withholding service: see [limits.md](../limits.md).

**Wrong guesses.** The first fix looked only at appends. A follower that restarted copied the close all the same.
It also asked a silent witness only once, so a follower with a slow clock that had once missed its witnesses dropped the close for good. A model that tested real processes found that
(`TestAFollowerWithASlowClockAsksItsWitnessesAgain`).

**Tests.** `TestLeaderCannotCloseEarly`, `TestLeaderCannotCloseEarlyThroughAFollowersRestart`, and `TestAFollowerWithASlowClockHoldsUpNoClose`, which fails if the witnesses are not asked.
