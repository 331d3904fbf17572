# A far keeper kept a rebuilt office without a leader

**Found** by a reviewer, with random latencies in a test that was meant for another bug. Of 400 seeds, 12 had no leader after 8 s, and 10 of those had none after two minutes.

**The cause.** An office lost its disks just as one keeper had an entry that had not yet counted. A start needs only a reading, and so went on before that keeper had answered.
Its answer came during the election. The candidate then lacked an entry, and ended with `ErrBehind` in order to fetch it. But the next process knew nothing of that, and again had its reading first.
Equal latencies never show it, and the tests of rebuilds had no others.

**The fix.** Each such election leaves a term without an entry. For each of those, a start that needs a reading waits half a second for the keepers that have not answered, and 4 s at most. It does not wait for one whose link has broken.
So the wait grows until it covers that keeper. It only delays a step, so safety does not rest on it.

We did not put the note on the disk for the next process, which would need no limit, but a new format. Nor does every start wait for all keepers: a silent one would then delay each restart after a power cut.

**The test** is `replica.TestRebuildWaitsForAFarKeeperThatStopsItsElections`. In a wider search, with restores, wipes and new set-ups of two to five replicas, 20 of 1,500 seeds had no service within 30 s before the fix, and none after it.
