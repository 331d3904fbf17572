# Small counts were published without need

**Found by** a model that had not written the code, on separate processes.

**How it showed.** The district took one voter's count although only another area's ballots could decide, or while a failed town's return was still to come. Of two counts in one sheet it took both, and the audit failed for good.

**Cause.** It asked whether all unopened ballots together could matter, and only the proposing replica asked, before the log had put the filings in order.

**Fix.** `Book.Judge` decides in the order of the log, whose entry now carries the seal. It asks whether those very ballots can turn the outcome. Trying every case would be exponential, so it tries a chain of them, in which some town always decides if all together do. A failed town's paper is first given up by a waiver. Filings have version 2, so that old books keep their rules.

**Cost.** Small counts are opened one town at a time, and only once all other returns are in.

**Test.** `record.TestOnlyTheBallotsThatCanMatterAreOpened`, `TestNoBallotIsOpenedWhileAFailedTownsReturnMayCome`, and `simulation.TestTwoSmallCountsThatCrossAreJudgedInTheOrderOfTheLog`.
