# A failover forgot voters who had hung up in a run

**Found by** a model that had not written the code, on real processes.

**How it showed.** Four punctual voters were invited and hung up, and the leader was killed 0.4 s later. The seal listed none of them.

**Cause.** A voter who hangs up is logged at once, unless the credential is still present. A seated one stays so until its run has ended.

**Fix.** It must also be connected.

**Test.** A case of `line/testdata/waiters.txt`, which failed before.

**Cost.** One small entry for each turn in which a member of a run hangs up.
