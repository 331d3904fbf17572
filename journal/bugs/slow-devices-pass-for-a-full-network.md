# Slow devices pass for a full network

**Found by** a model that traced the gate in `faults/overload-32` on eight cores. It is open.

**How it showed.** On a loopback that lost nothing, the alarm for lost dials put windows of about 130 in force for over half a minute. Batches had about 40 voters.

**Cause.** The port holds a connection back until its first bytes come. After a second the kernel answers the dial again, and counts that as a packet sent twice. The gate takes it for a loss.

**What failed.** Counting only what is sent again after the connection is accepted passes the test, and ended those alarms. But then nothing held back the starved simulated voters, and far fewer were served:

| Voted, in single runs on a busy machine | As it is | With that change |
| --- | --- | --- |
| A quarter of the office's cores taken, of 11,105 | 6,235 | 1,238 |
| Half the voters, and 55% taken, of 5,534 | 2,788 | 1,190 |

Other work shared the cores, and we did not check that all voters had made their ballots, so these do not prove the change harmful. It was not kept, and so costs nothing.

**Test.** `TestDevicesThatAreLateWithTheirFirstBytesAreNoSignOfAFullNetwork`, which is marked.
