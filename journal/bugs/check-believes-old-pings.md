# `check` passed a town that had just lost its uplink

**Found by** a model that ran `check` on real processes while it cut their links.

**How it showed.** A town reached no relay, holder or parent, and `check` said "Ready to open" in 8 of 9 runs with a cut that was 3 to 25 s old.

**Cause.** A status tells of the pings before it, however old. Only replicas that missed a link were asked again.

**Fix.** Every replica that answers is asked again after 1 s, and only that answer counts. One that then misses a link is asked a third time.

**Cost.** `check` takes 1 s and one request longer.

**What is left.** A replica pings at most every 0.9 s, so a cut in the last 0.9 s before `check` begins can still be missed.

**Test.** The case "links just lost" of `TestEachFaultIsReportedUnderItsTopic`.
