# A cancellation was refused, and then carried out

**Found by** a model that held the record of real processes against the promises.

**How it showed.** A clerk cancelled for paper a second before a closing time, while the uplink was down for 3 s. The command said that nothing had changed, so no paper was handed out. Then the order counted, and the code was dead.

**Cause.** The [fix for closed questions](paper-for-a-closed-question.md) had each replica refuse by its clock, which does not bind an entry that is on its way.

**Fix.** For a late order the leader logs a *lapse*, with the closing time, and replicas refuse only behind that. An order that is up to 5 s early waits.

**Cost.** A new kind of entry. Such a refusal needs a leader.

**Test.** `TestAnOrderForPaperIsNeverRefusedAndThenCarriedOut`.
