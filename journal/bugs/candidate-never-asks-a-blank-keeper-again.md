# An office recovered, and never elected a leader

**Found by** `compat.TestEveryReleaseStillOpens`.

**How it showed.** Once, on disks of 0.8.0, a top office had no leader for 120 s. One keeper office was dead, and two replicas of another had started on empty disks.

**Cause.** Those two took the claim while they were blank, and got their memory from their peer a moment later. A candidate asked only keepers that owed it something, so its reading never became complete. This was worked out from the log, and then shown in the simulator.

**Fix.** A keeper that is blank is asked again at each heartbeat.

**Cost.** One small message a heartbeat to each blank keeper.

**Tests.** `replica.TestCandidateAsksABlankKeeperAgain`.
