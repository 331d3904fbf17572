# A second fault made an office forget that its uplink had been down

**Found by** a model that cut a town's line over the close on real processes, and added a restart or a pause.

**How it showed.** If a replica of another office restarted as the line came back, the town closed at once. Forty punctual voters lost their vote, most in no count, and the outcome was wrong.
If the town paused for 3.5 s in the outage, they were refused as unheard.

**Cause.** A silence of the other offices could end without a judgement. The first answer excused it, and a process that has just started is the first to answer. And a pause dated the silence anew, to after last call, where it takes no roll call back.
Reading for the same mistake showed a third way: a pause over last call hides the beginning of the silence altogether.

**Fix.** A silence keeps its first beginning until it is judged. It is the office's own outage unless every contact says within 6 s that it was not running (`office/outside.go`). No roll call is made in a silence that could not take it back.

**Cost.** If all other offices were away and one of their replicas stays so, a town waits a way back that it did not need, and takes a voter's word for that long.

**Test.** `TestNoOtherFaultHidesAnOutageOfTheUplink`.
