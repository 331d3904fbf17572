# A path that carried less than 1,280 bytes stopped every run

**Found by** a model that tried partial faults of the network on real processes.

**How it showed.** A leader's packets over 1,000 bytes vanished on their way to other offices. Six runs were void, and none of 50 voters was served.

**Cause.** The [earlier fix](leader-loses-long-packets.md) relies on 1,280 bytes, which tunnels within tunnels can undercut. Each link jammed at its first long message and passed for a slow line, so the leader stayed.

**Fix.** Once the kernel has timed out four times in a row on a link between offices, the replica dials once more, with packets of 576 bytes. If that connection opens at once, it takes over. The same 50 voters were then served by 5 s after the closing time, also at a limit of 700 bytes.

We first did this within an office too. A leader that lost long packets from everybody then kept its followers, while its own voters could not answer, and nobody was served. Without it the links break, and the office elects another.
We did not make all packets that short, since on a line that loses some, TCP's speed goes with their size.

**Cost.** A run is void for each link that jams. An outage that ends within a second of that dial passes for such a path: the link then carries about 7% more bytes until it next breaks. No link was replaced at 15% loss, or on an uplink of 320 kbit/s.
Only Linux shows the timeouts. Voters whose own path to a door is that narrow were served at another, about 50 s late, as before.

**Test.** `transport.TestALongMessageCrossesAPathThatLosesLongPackets`.
