# A failover forgot the joins of its last seconds

**Found by** models that had not written the code, in the simulation and on real processes.

**How it showed.** Twelve punctual voters joined in an office's last 1.3 s, and gave up while it was down. The seal listed ten, or seven if the pool was full.

**Cause.** A voter who was still connected was logged only after half a second in line, or 2 s otherwise, at a look that came once a second.

**Fix.** Each punctual join is proposed in the turn in which the leader gets it. Those of the next 50 ms share the following entry, unless one hangs up. We first left that exception out, and real processes then listed one of ten (the last case of `line/testdata/waiters.txt`).

That moved the leader's turns, and `TestAPowerCutDoesNotHideABlackout` then failed for an older fault. The names of those connected could be 3 s old in the log: nothing woke the leader to renew them, and the pulse was made before them. Both are mended.

**Tests.** `TestAFailoverListsThoseWhoJoinedInItsLastSecondAndNeverReturn` is no longer marked, and has its case with a full pool again. Two tests that count entries now expect one more for a join.

**Cost.** A lone voter costs two entries in place of one, and so one more sync at each replica. The keepers get both together. With 200 voters a second at 20 offices on seven busy cores, a voter took 12.3 and 9.3 ms of the servers' CPU, against 9.4 and 8.7 ms. In `rush.json`, 1d68b1da, which lacks this fix and others, took 4.72, 4.82 and 4.86 ms a voter, against 4.74, 4.19 and 4.28 ms for 5692c01c. That is 13% more. With them it is [49% more](../earlier-figures.md#the-rush-in-090-and-0100).

**What is left.** A join that is on its way to the log is still lost with the office (`TestAFailoverListsAVoterWhoseTicketWasOnItsWay`). Holding the ticket back until then would list nobody more: the office has no trace of her either way. It would also take from a voter in an outage the date that keeps her vote after a reload. Release 0.11.0 has the ticket wait briefly for [the door's own disk](../guestbook.md), and that test now passes. What remains is a limit.

**Under load.** `checks/shared-contended` ran twice with the fix, on a machine with a load of about 100. The first run collapsed and was void: its simulated voters lagged by 13 s. The second served all, and so did one without the fix. Whether the fix had a part in the collapse is not known.
