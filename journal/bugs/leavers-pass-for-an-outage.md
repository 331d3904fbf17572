# A line that leaves during a restart passes for an outage

**Found by** `TestRandomClose`, in one of 4,000 new seeds that a model ran (703110), and only in the simulator. **Open.**

**How it shows.** An office restarts near last call. Its log says to expect four voters back, and three come. It waits until its hard stop, and the seal calls every non-voter *uncounted*. No count of ballots is wrong, but the result may say that it could have changed.

**Cause.** Voters who give up while the office is down leave no goodbye. The new leader sees the same as if their network had failed with the old one, and there are then others behind that failure whom it has never met.

**Why it stays.** The two cases send the office the same bytes, so any rule gives one of them the wrong seal. To close on time is the worse error: [punctual voters were in no count](partial-blackout.md), and the result said that nothing could have changed it.

**Test.** `TestALineThatLeavesDuringARestartShowsNoOutage`, which is expected to fail.
