# A last voter who lost her signal marked the seal, or held every total

**Found by** models that had not written the code, in runs on many machines and on real processes.

**How it showed.** Fourteen towns that had served everybody listed a report that never ended, and ten of them stayed open until the hard stop. No log said which sign had begun it. On one machine, a busy town's last voter got her receipt, and her goodbye was lost. The town waited until its hard stop, and said `cut-short`.

**Cause.** Stopped packets begin a doubt, and only a later voter could end one. After last call there may be none.

**Fix.** The doors [ring their last finished voters back](../ringing-back.md), and answers end that doubt. The leader also logs the sign of each new interruption.

**Tests.** `simulation.TestOrdinaryEvenings`, which only logged and now demands a clean seal on time of 500 evenings in CI, and `TestLostGoodbyesAtTheEndOfARushHoldNoTotalAndMarkNoSeal`. Both fail without the fix. `TestLostGoodbyesHoldUpNoVillage` has lost its mark. `TestAnswersFromOneOfTwoNetworksEndNoDoubt`, `TestEarlierAnswersEndNoLaterDoubt` and `transport.TestOnlyAServedVotersDeviceThatCanBeReachedAnswersARing` guard against believing too much.

**What failed on the way, the cost, and what stays open** are in that entry.
