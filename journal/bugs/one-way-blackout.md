# A blackout of one direction was taken for goodbyes

**Found by** a model that dropped the packets from six offices to their voters, and not those back, on real processes.

**How it showed.** Four of the six closed on time, each with 22 punctual voters in no count.

**Cause.** A voter who hears nothing says goodbye, and the server asked the kernel whether its last packet was overdue. Linux probes for a lost packet after 200 ms. That moves the time of the last packet and counts as no retransmission, and the goodbye comes 50 ms later.

**Fix.** The server goes by when it wrote the packets that are unacknowledged.

**Test.** `TestALaterPacketHidesNoBeatThatWentUnacknowledged`.
