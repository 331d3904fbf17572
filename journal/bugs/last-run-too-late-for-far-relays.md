# A last run with far relays began too late

**Found by** a model that compared this release with 0.7.0 on real processes.

**How it showed.** The other offices were a round trip of 2 s away, the overtime was 20 s, and the leader was killed near the closing time. None of 30 voters was served. 0.7.0 served them.

**Cause.** An election now waits for witnesses, so it took over 4 s, and the way back from that nearly reached the hard stop. The final batch then began a fixed 5 s before it, which is too little on such a line.
We had blamed the entries' wait for witnesses, but a run that is mixed by the hard stop counts however late its entry commits.

**Fix.** The leader measures its round trip to the other offices with the pings that it sends near last call. The last run begins earlier by four times what that takes beyond 0.3 s, at most 6.8 s.
A new leader also asked far relays for a key twice, took the first answer for the second, and then gave up sound relays as late. The measured round trip is now the least that it allows them.

**Cost.** A voter who is back later than that misses the batch, and is listed. If the way back itself passes the hard stop, the seal says *uncounted*, as before.

**Test.** `TestAnOfficeWithFarRelaysStartsItsLastRunInTime`.
