# An office with a slow disk never elected a leader

**Found by** a model that delayed the syncs of real processes. With one follower's syncs at 2.5 s and the leader dead, the office went through 30 terms in 75 s, and its status said only "no leader".

**Cause.** A vote is sent once it is synced, and a candidate waited at most 2.3 s for it.

**Options.** A wait that goes on doubling takes several lost terms, and is still long when the disks are quick again. A wait that follows the last write's time is as long as a hang was, just when the hang has ended. We built neither.

**Fix.** A replica without a leader tells its peers every 0.1 s that it is still syncing. Candidates and voters wait on while no majority can do without such a disk, and the status names it.

**The same kind, elsewhere.** We tried five sets of slow disks with five faults, and syncs of up to 20 s. Two more fixed waits were too short for ever, and we found a third by reading:

| Wait | Now |
| --- | --- |
| A candidate makes a fence only if enough witnesses have answered in the last 3 s. Its votes came later than that after it had asked them | It keeps calling them while it waits |
| A witness that is always busy with a slow disk answers once a sync, so enough of them had never answered within the same 3 s | Each has twice its last round trip more |
| After an orderly stop, and without one witness office, an election needs every vote. The two quick replicas gave up on the slow one | A candidate that lacks only votes that are being synced has its voters wait with it |

**What is left.** A leader stepped down if it heard no majority for 2.5 s. That has since been [mended](slow-links-depose-leaders.md).

**Tests.** All in `internal/node/replica/slow_test.go`.
