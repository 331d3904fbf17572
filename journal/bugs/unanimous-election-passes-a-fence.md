# A unanimous election passed a fence, and the office hung while it said that it was ready

**Found by** a model that searched the rule for when an entry counts, and then played the case in the simulator.

**How it showed.** Replica 0 had both peers' votes for a high term, which no witness had heard of. Both peers were restored, made a fence, and saved an entry. Replica 0 then reached only witnesses that held the fence, and led without the entry.
It won the next term too, but its followers could not take its log. All three said that they were ready, and nothing counted any more.

**Cause.** An election with every vote skipped the reading. Votes can be from processes that are gone, however many they are.

**Fix.** A log that ends before a fence always needs a reading, unless an official has vouched. That covers the other short cut too, by which most offices in full sufficed after a whole restart: half of four can be just those that lack the entry.
A leader whose first entry has not counted after 5 s now says that it is stalled, whatever the cause.

**Cost.** If an election that was a fence is cut short, and a witness office then goes, the office waits for it even with all its replicas.

**Tests.** `replica.TestUnanimousVotesOfDeadProcessesElectNobodyBehindAFence`, which has a planted bug, and `replica.TestLeaderWhoseFirstEntryNeverCountsSaysSo`.
