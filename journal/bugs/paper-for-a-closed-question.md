# Paper was handed out, and listed, for a closed question

**Found by** a check that followed the manual on real processes, which a model ran on 0.7.0.

**How it showed.** Ten seconds after one question's closing time, `cancel` said "hand out" for it, and refused to give paper for the open one alone. Before its seal, `list paper` named a resident who had paper for the other question only.

**Cause.** The box took a question for open until its close was in the log, through the whole overtime. The list took any cancellation for paper as one for every question.

**Fix.** A replica holds the order's lanes against the office's time before it proposes. The log, which has no clock, asks only that they are not closed, and the order goes into those lanes' sealed logs alone. `voted/` names them. A question that has not opened is still cancelled with the rest, since the code is gone, and the clerk is told when its paper is due.

**Test.** `ballotbox.TestPaperIsForTheQuestionsWhoseClosingTimeHasNotCome`, `referendum.TestPaperIsOnlyForQuestionsThatAreStillOpen`.

A check of the fix, which a model ran, saw by reading that a question in overtime can still be extended. Whoever had taken paper for the others then had neither a code nor paper for it, and was in no count. An extension now carries those orders into its lane; the first test shows it.
