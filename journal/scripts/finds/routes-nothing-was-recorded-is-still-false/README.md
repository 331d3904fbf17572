# "Nothing was recorded", and a running town is then recorded as failed

Rank 2 (40 ballots lost and the result turns; it takes a cut and a dead town that comes back). The journal's page names this window under "Cost", but no document in docs/ does, and the command states the opposite as a fact. 0.11.0 was not run; it has the same words without any wait.

**Promise.** reference/orders.md, "Recording a failure"; O34.

**Cause.** The leader proposes the declaration while its log waits for keepers. The entry does not lapse. When the town comes back and objects, `Parent.Declare` refuses, although the entry is in its log. `failure.Outcome` reads the applied slots after 20 s, finds them empty, and never asks whether the log is stalled, which the status says.

**Steps.** Eleven offices. A is down at the close. LV loses its routes to A and to three more of its keepers. Officials declare A failed. 22 s later A is back, and objects through its keepers. The command says "it is running ... Wait for its seal. Nothing was recorded". The routes come back, and the total is 0:25 where it should be 40:25. Two runs of two; about 100 s each. With `CONTROL=1` A is back before the hearing ends, and the total is right.

**Mend.** A replica whose log holds an uncommitted declaration for that slot should answer "not ready". Or `Outcome` says "it is not known" unless a majority is ready and waits for nothing.
