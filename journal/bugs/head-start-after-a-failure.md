# Restarted replicas gave a head start to one that was away

**Found by** a sweep. [Two](split-vote-after-an-outage.md) [earlier](head-start-for-a-loser.md) slow elections had each failed `faults/stale-line-note` in about one run of thirty. So a model played that scenario's cuts and kills in the simulator, where 1,000 runs take 20 s.

**Cause.** A replica that starts waited 0.5 s for each lower number, so that replica 0 would lead. It did so while replica 0 was away, or a term behind, or in a long pause between two campaigns.

| A head start is given | median | 9 in 10 | 99 in 100 | longest |
| --- | --- | --- | --- | --- |
| Always | 0.96 s | 1.78 s | 1.92 s | 1.98 s |
| Only if replica 0 answered the recovery | 0.92 s | 1.48 s | 1.90 s | 1.98 s |
| And only until it asks for a term that is used | 0.90 s | 0.98 s | 1.40 s | 1.84 s |
| Only if no peer was missing, or the office is new (chosen, by itself) | 0.90 s | 0.96 s | 1.02 s | 1.04 s |

The times are from 0.2 s after the kills until an entry counts, over 1,000 seeds, and 2,000 in the last row. Over half is the recovery's wait for the missing peer. After a cut the longest was 1.06 s, which is the pause between two campaigns.

**Test.** `replica.TestCutsAndKillsEndInQuickElections`. It has no voters, so it says nothing of the scenario's final batches.
