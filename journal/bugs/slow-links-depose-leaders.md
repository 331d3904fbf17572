# An office with slow links and no replica to spare kept no leader

**Found by** a model that had not written the code. [At full size](../full-size.md), an office with two dead replicas changed its leader again and again. That run's logs were not read again, so this may not be its cause.

**How it showed.** In the simulator, a bare majority whose messages take up to 4 s went through 27 terms in two minutes, and saved nothing. Slow keepers, slow disks and a loss of 20% of the messages did no such harm.

**Cause.** The waits for a leader, for votes and for a majority's answers were fixed.

**Fix.** They stretch to the longest round trip, and 10 s at most, once each of a peer's messages has shown one of over 0.5 s for 3 s. One quick message ends that. The same office now saves about 90 of 120 entries in that time, under one leader.

**What is left.** With 40% of the messages lost, such an office still saves little.

**Cost.** Over such links a dead leader is noticed up to 10 s later.

**Tests.** `replica.TestOfficeKeepsALeaderOverLinksThatTakeSeconds` failed without the fix.
