# A town with a running majority takes no vote and passes its hard stop, and its leader says "ok"

**Rank 2. New today**, from the cross-check of a restarted replica (replica/cross_check.go), and not from 666da62f as far as I can tell. It breaks "An office goes on: it serves while a majority of its replicas and enough keepers run" (docs/guarantees.md), C4 (the hard stop closes regardless) and perhaps K4.

**Steps** (2 min). A follower loses its routes to the other offices, and restarts. Ten seconds later the other follower dies. The leader reaches every keeper, and the first follower.

**Got:** a voter is told "Ballots are saved once 24 have voted. So far: 0", although 25 have, and ends with "not known yet". 40 s after the hard stop no replica has logged `closed`. The follower's /healthz says why it waits. **The leader's answers 200 `ok`.**

**Before.** 63bc5baf saves her ballot, and seals on time. 0.11.0 saves it and closes, but has no seal (the known bug of one replica's routes).

**Cause** (read). A replica that is not ready signs no receipt, and seconds no close (`m.ready` in office/municipal.go). journal/bugs/liar-hid-entries-from-a-restored-replica.md gives the first as a cost. Neither guarantees.md nor known-issues.md has the exception, or says that the close waits too. The replaced `TestOfficeWithOneKeeperRestartsWhileAReplicaHasNoUplink` claims "the same service", which is true only of entries. It may be a price worth paying: then state it, and have the leader raise an alarm.

It showed in 2 of 2 runs. `CONTROL=1` leaves the routes alone, and passes.
