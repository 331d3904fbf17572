# A mover lost a question that she had never had

**Found by** a model that had not written the code.

**How it showed.** A citizen abroad settled in another town of her province, and her new letter was refused in the province's question.

**Cause.** A departure listed every question that the cancellation did not reach, also those of other classes.

**Fix.** It lists only questions that were put to the old letter. Both recounts ask for a cancellation only in those.

**Cost.** A recount keeps the keys that a question was not put to, until its end.

**Tests.** `TestAMoverHasNotUsedAQuestionThatWasNeverPutToHer`, `TestOnlyALetterThatWasNotAskedLeavesWithoutACancellation`.
