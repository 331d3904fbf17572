# A batch was chosen for one question, and spent all

**Found by** a model that tested the close of 0.7.0 as separate processes, and then by the [oracle](../oracle.md).

**How it showed.** With no fault, 3 voters who answered only the less wanted question were stranded after three futile reruns. A reserve of 35 had only 21 who wanted the second question.
With a restarted door, a reserve had 15 latecomers, whom the closing time sent away from the other 20. With three questions the futile reruns were six, and all 40 voters lost their vote.

**Cause.** Members and the reserve were counted for the most wanted lane, with latecomers. The run then spent every lane that a floor of it wanted.

**Fix.** One planner chooses members and lanes, and leaves in each lane [a reserve or nobody](../reserve.md), which has the costs and our wrong guesses.
It counts those who sit out as slow, or in another lane's run. "The whole roll has come" no longer counts a voter twice who has one token and waits for another.

**Tests.** `line/testdata/spend.txt`, each of whose cases strands voters without the fix, and `TestRandomClose`.

**Nearby.** One ticket that named a time long ago made the forecast see no arrivals, and so held the line until last call. The forecast now passes over its oldest few.
