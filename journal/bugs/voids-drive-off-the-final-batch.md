# One voter could void the final batch until its members left

**Found by** a model that tested 0.7.0 as separate processes, with a hostile client of its own.

**How it showed.** One voter who spoilt deposits, or only reconnected at each invitation, had all 40 others told that too few were waiting. Nobody was named.

**Cause.** A client turns to another door after six answers in vain. The office allowed three reruns for each question, and one for a spoilt deposit on each join, and reconnecting earned no strike.
When the whole batch then hung up, the office waited for none of it, since it waited for at most two.

**Fix.**

- The office counts by credential the runs that it gives up, for any lane or cause, and stops at four. The count ends when the voter is served, so an extension has reruns again.
- Reconnecting out of a run is a strike.
- Everyone who has stayed and is dropped after last call is awaited, however many they are. That covers voids which the office cannot help, such as seven cheats who jam in turn. A voter with no next offer has 8 s to make one.
- A client makes no next offer with its sixth answer, and changes doors when told to join again. So no run is seated with voters who are about to leave it.
- No run is repeated for a voter whose deposit two relays could not open.
- A run is not given up if the closing time would then leave its members under the floor.
- A final batch no longer waits for voters to regather. A later check, which a model ran, had one voter renew that wait until the hard stop (`TestAFinalBatchWaitsForNoRegathering`).
- A few slow members cannot use up the time until the hard stop.

**What failed.** Our first fix kept "another relay is heard once" by credential. A cheat could then spend that on purpose, and have a lying relay bar honest voters from every rerun.
It now takes the word of two relays to leave a voter out. We also counted jams against the four at first, so that three cheats left no rerun for an honest voter.
And to wait for those who leave at the seventh invitation is not enough, since the run goes on without them when no rerun is left: the oracle lost 15 and 22 voters so.

**Cost.** See [reserve.md](../reserve.md). Voters who keep leaving can hold a final batch for three waits each.

**Tests.** All of `simulation/voids_test.go`, and `voter.TestAVoterTurnsToAnotherDoorBeforeItIsSeatedAgain`.
