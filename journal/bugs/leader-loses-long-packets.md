# A leader that lost only long packets kept leading

**Found by** a model that tried partial faults of the network on real processes.

**How it showed.** Packets over 1,400 bytes vanished between the leader and other offices. Every run was void until the hard stop, and 60 voters lost their vote, although both followers had a sound way.

**Cause.** Pings, notes and run keys are short, so the leader saw nothing wrong. The head of a long message also got through, so its line seemed merely slow.

**Fix.** Links between replicas have packets of at most 1,280 bytes, in both directions.
Our first attempt had a leader hand over after three runs that no relay ended. It passed in the simulator, and failed on real processes: there each run looked like one on a slow line for 20 s, and such a leader must stay. We took it out.

**Cost.** About 1% more bytes, and a fifth more packets for long messages. [Narrower paths](path-below-1280-bytes.md) and [voters' paths](voters-long-packets-lost.md) were mended later.

**Test.** `transport.TestBothEndsOfALinkSendPacketsThatEveryPathCarries`.
