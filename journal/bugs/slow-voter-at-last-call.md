# A voter on a slow line who began just before last call was stranded

**Found by** a model that tested the close on real processes.

**How it showed.** On a round trip of 1 to 1.5 s, a voter who began up to 2 s before last call joined after the final batch had its receipts. It was told *stranded*, and counted as not served.

**Cause.** The final batch's entry waited 1.2 s after last call, and for whoever a door had seen by then. A door first sees this voter after 2.25 s.

**Fix.** The entry waits 2.3 s. A door that then has a slow voter in its handshakes says so, for up to 4.3 s, and the batch is run again with that voter.
The longer wait alone passed in the simulator and failed on real processes: `vote` enquires before it joins, and a connection that had its briefing no longer counted as arriving. It now does, for two of its round trips.

We had thought that every final batch must wait 5 s. We also weighed asking the kernel for half-open connections, which would need no longer wait. That walks the machine's whole table of sockets, and sees nothing behind a proxy.

**Cost.** A final batch has its receipts up to 1.1 s later. A connection that stalls in its handshake just then holds them for 2.3 s longer than before. With a `last_call` under 2.3 s the entry waits only that long.

**Tests.** `TestAVoterOnASlowLineWhoBeginsJustBeforeLastCallIsServed`, `TestTheLeaderIsToldOfASlowVoterForAsLongAsOneCanTake`, `TestAnEnquirerIsArrivingUntilItsJoinIsDue`.
