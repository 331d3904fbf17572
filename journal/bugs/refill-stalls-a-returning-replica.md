# A refill stalled a replica that said it was well

**Found by** a model that had not written the code.

**How it showed.** A replica came back on 4 Mbit/s, and was sent 110 MB for the 21 that it lacked. Its office's entries waited behind those, long after it had all its files.

**Cause.** A keeper asked a peer for 4 MiB, and asked again after 250 ms.

**Fix.** It polls in place of asking again, as a replica does that copies its own log. The last reply travels behind the piece. A piece from a peer has 256 KiB, so that entries get in between.

**Cost.** A refill from peers takes 16 times as many round trips and syncs. A dead peer costs it 1 to 5 s, where it was 250 ms.

**Tests.** `keeper.TestOnTheSlowestLineEachPieceOfARefillIsSentOnce`, `keeper.TestRefillGoesOnPastLostMessagesAndADarkPeer`.

**A second cause** showed in a later run. While Raft looked for the end of the follower's log, it sent the same megabyte at each heartbeat, 17 times. A repeat now goes without its entries (`TestOnASlowLineAFollowerIsSentWhatItMissedOnce`).
