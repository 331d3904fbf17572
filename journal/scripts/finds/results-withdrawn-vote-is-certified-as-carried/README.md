# This release certifies a withdrawn vote as carried, if 0.11.0 sealed its total (rank 2, 4e0f01f2 is incomplete)

**Promise.** CHANGELOG: "A withdrawal holds after its town is switched off or recorded as failed". known-issues.md says only that the town "shows only as failed".

**Steps.** Under 0.11.0, B withdraws, is switched off and is recorded as failed, and LV seals. Upgrade. `return B` (5 yes, 35 no) is refused: "the vote was withdrawn". `certify` then signs "carried", 24 to 0, without a warning. With B's paper it was outvoted. CONTROL=1 upgrades before the failure: the result is "No outcome: the vote was withdrawn", and `certify` refuses.

Where 0.11.0 has taken the count, `certify` itself advises the recount of no ballots, and then signs "carried"; both recounts pass. Where 0.11.0 has also certified, `certify` again exits 0 with the old outcome, and never asks the logs.

**Cause.** `checkNoneWithdrawn` asks `loggedWithdrawals` only for failed towns with a count, and only keeps their paper out. A withdrawal voids the outcome.

**Fix.** Ask for every town in a gap, before `stillHolds` too, and refuse any certificate. 0.11.0 also certifies the void vote, but with B's paper in it.
