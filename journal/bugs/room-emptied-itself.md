# The waiting room let its crowd go when doors dropped dials

**Found by** a model that had not written the code, in a power cut on many machines.

**How it showed.** Within 20 s the retries of a city's waiting voters rose elevenfold, and two doors dropped 1.7 million dials. The city then had no leader for 21 s.

**Cause.** Called voters who could not get in looked like turns that nobody had, so the leader called faster. No call could be taken back. A new leader did not count those who joined in its first seconds, and made the same mistake.

**Fix.** While doors hold voters back, the leader trusts only those who get in within 3 s of their call. If most are later, it takes the call back. [The design](../calling.md) has the numbers.

**Cost.** A voter whose call is taken back has dialled in vain, so `narrow-surge-3` takes 1.7 to 2.2 dials a voter in place of 1.6 to 1.7. A flood that keeps nearly all voters out also slows the calling to a quarter of a batch a second.

**What failed on the way.** The billboard showed a sheet for its whole life, so that newcomers would wait too while an office has no leader. A model that had not written that restarted all of a town's replicas. None knew of the sheet, and a newcomer waited 59 s at an idle town. It was taken back, and such newcomers go by their own pauses.

**Tests.** In `room`: `TestDoorsThatDropDialsDoNotEmptyTheRoom`, `TestACrowdThatTheDoorsHideIsTakenIntoTheRoom`, `TestVotersWhoAreSlowToComeDoNotPassForEmptyTurns`, `TestANewLeaderTakesTheCrowdOfAnOutageIntoTheRoom` and `TestASheetThatNobodyRenewsSoonHoldsNoNewcomer`.
