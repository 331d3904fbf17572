# A rebuilt town took an order that lost its newest ballots

**Found by** a model that had not written the code, on real processes.

**How it showed.** A rebuilt town waited for the two keepers that had its last entries, and its status pointed to `leave-out`. The orders were carried out without a word. Voters with receipts voted again, and nothing was marked.

**Cause.** The rule took an order for a reading even if the office knew that its disks had lost data.

**Fix.** Such an office refuses an order that could drop entries unless it has `--accept-loss`, and its status says what is at stake. Its next mandate then carries a mark, and the seals and results name the town.

**Tests.** `replica.TestRebuiltOfficeRefusesOrdersThatCouldDropEntries`, `TestOrdersThatCameEarlyDropNoEntries`, `TestOfficeThatAcceptsALossSaysSoInItsLogOnce`, `simulation.TestSealsNameATownThatHasAcceptedALoss` and `web.TestAnAcceptedLossShowsInTheResultsAboveItsTown`.

**Cost.** Any order that ends such a start's wait needs the option and marks the seal. A restored office that hears no keeper with more than its disks cannot know of its loss, and still takes a plain order. Only towns' seals under manifest 7 have the mark. See [two-copies-at-every-size](../two-copies-at-every-size.md).
