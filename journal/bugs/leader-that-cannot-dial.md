# A leader that could open no new connection stalled its town

**Found by** a model that had not written the code, on real processes.

**How it showed.** A firewall dropped the new connections of a leader's machine to other offices, and left the old ones alone. 7 of 125 voters got a receipt in 75 s. The leader stayed, and every replica said that it was well.

**Cause.** A large piece goes to a keeper on a second connection, which is dialled when it is first needed. That dial failed each time. But the keepers still answered each question on the first connection, and a leader went only by answers.

**Fix.** A keeper whose link has broken under two pieces in a row goes on owing its answer, until its copy moves. A keeper with a full disk was already treated so. The existing rules do the rest: the leader hands over if it lacks too many, and otherwise names them and leaves them out. One break is not enough, since every restart of a keeper can cause that.

**Cost.** Where dials are dropped without a word, each takes 5 s to fail, so the town stalls for about 15 s.

**Test.** `replica.TestLeaderWhoseLargePiecesReachNoKeeperHandsOver`.
