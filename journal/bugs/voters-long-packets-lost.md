# A door that lost long packets served its voters late

**Found by** a model that tried partial faults of the network on real processes.

**How it showed.** Packets over 1,300 bytes vanished on their way to the leader. Two runs were void, and its 50 voters were served only 4 s before the hard stop.

**Cause.** Only links between replicas had [short packets](leader-loses-long-packets.md). A voter's join got through, and its answer to a run did not, so it looked like a voter who had left.
We first suspected the test's own network, which can merge packets. Counting the drops by sender showed that all were voters'.

**Fix.** A replica's port announces the same limit to all who call it, browsers included. The same voters were then served before the closing time, with no void run.

**Cost.** About 1% more bytes, and a fifth more packets, for long frames and downloads. A TCP proxy in front announces its own limit.

**Test.** `server.TestAVoterAndItsDoorSendPacketsThatEveryPathCarries`.
