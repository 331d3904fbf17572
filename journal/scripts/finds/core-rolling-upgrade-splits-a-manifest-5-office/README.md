# A rolling upgrade from 0.11.0 shuts each upgraded replica out, in a vote under manifest 5

Rank 2. New in 2b6b4e6e. It takes no fault: a vote that 0.10.0 froze, offices with one or three keepers, and the steps of `docs/guides/upgrade.md`.

**Promises.** U14 (releases whose links have the same version work together, so replicas can be upgraded one at a time), U7, U16. Both builds have links of version 3, and both call themselves 0.11.0.

**Steps.** Four offices run a manifest-5 vote under 55083825. Replica 0 of each is restarted with the new build. It goes to term 2^52 + 2, and never follows its leader. It says `behind: ... Start the other replicas, or mend the network to them`. `may-stop --wait` then refuses the next host for ever, so the guide's steps cannot be finished, and each office runs with no replica to spare. If the operator goes on regardless, the last old replica is shut out in the same way until it is upgraded.

**Cause.** `adopt` (`replica/recovery.go`) adds `FirstTerm()` = 2^52 to the term at a start. The `lastTerm` of 0.11.0 takes any such term as beyond belief, and drops the message. The links' version was not raised, and the changelog says nothing.

**Control.** `CONTROL=1` has 0.11.0 freeze the vote, under manifest 6. If the fix is a new version of the links, this script needs adapting.
