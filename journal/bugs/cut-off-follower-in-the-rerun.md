# A follower that was cut off in a late final run stranded its voters

**Found by** a model that checked a record of voters' requests against the promises, on real processes under faults, and then narrowed the case down.

**How it showed.** Two voters waited at a follower, which lost its links to its peers just as the final run was repeated. They were back by another door about 4 s later, but the run's entry had gone, and they were too few for a batch. The seal listed them.

**Cause.** The leader waited for a silent member as if its door had died, which a voter notices within 2 s. A door that is only cut off goes on beating, and keeps its voters for up to 3 s.
A final run that starts on time was safe, because the door then still owes an answer about last call. Nothing asked it again for a later run.

**Fix.** When a final run loses a member to silence or to a failed door, the leader asks that door for a report. Unless one comes within 1 s, it waits for as long as a door keeps a voter, and for a dial after that.

**Cost.** If the door has failed and its voter never comes back, the last entry waits up to about 3 s longer.

**Test.** `TestMembersWhoseDoorIsCutOffInTheFinalRerunAreServed`.
