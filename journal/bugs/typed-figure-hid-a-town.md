# A mistyped figure hid another town's ballots

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A town handed in `--registered 52` for 25 past its dead office. The result was stated and certified without its neighbour's 27.

**Cause.** The awaited ballots were the seal's residents on paper less the sum of all typed figures.

**Fix.** Only figures that come from a log or a seal vouch for residents, and each tally of the seal is reckoned by itself (`record/owing.go`). If a town's office and its parent are both silent, its neighbours must make returns even of no ballots.

**Cost.** More towns may have to make a return of no ballots.

**Test.** `record.TestATypedFigureHidesNoOtherTownsBallots`.
