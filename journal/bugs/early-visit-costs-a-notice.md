# A visit before the opening cost a later notice

**How it showed.** A voter tried before the opening and reached no door, tried again in the hours with no more luck, and got through after the close. She left no notice. Nor did one whose only visit began before the opening and went on past it.

**Cause.** The wallet kept only the first try, which counted for nothing. Only a refusal as *not open* cleared it.

**Fix.** The wallet keeps every visit's time, and one for each 20 s in which dials fail. The device's clock cannot say which to drop, since it may be wrong by any amount. But a time between two others that are no further apart than the vote is long decides nothing, so two or three are usually left. The rule for *not open* is gone.

**Tests.** `TestAVisitBeforeTheOpeningCostsNoNotice`, `TestAVisitThatGoesOnPastTheOpeningLeavesANotice` and `TestTheTimesThatAnAttemptDropsDecideNothing`.
