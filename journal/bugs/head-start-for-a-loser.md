# A restarted replica gave a head start to a peer that could not win

**Found by** CI: `faults/stale-line-note` served 54.4%, and its floor is 60, after we had taken it for [mended](split-vote-after-an-outage.md) on 28 good runs. A model read that run's logs.

**How it showed.** With replica 0 away, replica 2 led, was killed, and was back in 0.1 s. The town then had no leader for nearly 2 s, and the scenario's next fault came so much later.

**Cause,** from the logs and the code. A replica that starts lets each lower number campaign first, which for replica 2 takes 1 s. It did so even while it refused its only peer for lacking entries.

**Fix.** A call for votes from a peer with a shorter log ends the head start.

**What is left.** This failed one run in some thirty, so a few good runs of the scenario prove little. Any other slow election would still fail it.

**Test.** `TestTheOnlyReplicaThatCanWinGivesNoHeadStart`.
