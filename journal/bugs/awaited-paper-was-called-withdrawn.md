# A vote was called void while its paper was awaited

**Found by** a model that had not written the code, on separate processes.

**How it showed.** One village withdrew. Before any return, the results said that the vote was withdrawn, in a record with lines to sign. It was then certified as carried.

**Cause.** The awaited ballots were among those left out.

**Fix.** The ground is `awaits_paper` while any are awaited, or unopened ones could still give an outcome.

**Cost.** A void vote is called that only once its towns have made their returns.

**Tests.** `record.TestAWithdrawnTownsEmptyReturnLeavesEachOfItsVotersOutOnce`, which fails without the fix.
