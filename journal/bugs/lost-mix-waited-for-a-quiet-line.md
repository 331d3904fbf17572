# A batch whose mixer had died waited for a quiet line

**Found by** [a rehearsal](../full-size-outage.md), and shown in the simulator.

**Cause.** While any long message is slow, a town repeats no question that may still be on its way. That also held for a question whose link had broken.

**Fix.** A broken link to the replica that owes a mix ends that wait, and the town asks another after the usual pause.

**Cost.** Where links break under load, a batch may be sent twice.

**Test.** `TestABatchWhoseMixerDiesGoesToAnotherWhileOtherMessagesAreSlow`, which was marked.
