# Three hang-ups never lapsed

**Found by** a model that had not written the code, on real processes. It came with our fix for proxies that stay down.

**How it showed.** Three voters closed their terminals, and ten more got through afterwards. The office still closed 100 s late and said `cut-short`, even in a question that had opened later.

**Cause.** Hang-ups raise a doubt only while hardly anybody gets through. Once raised, it stayed until four others had come for each, and outlasted the questions for which the missing could have come back.

**Fix.** The missing are forgotten once a voter gets through, if the office has had no open lane at some time since they went. `TestAnOldBlackoutHoldsNoLaterQuestionThatAVoterReaches` failed before.

**What failed.** We let a doubt from hang-ups lapse after 15 s, if more than a quarter as many others had got through. A model that had not written it then lost 25 punctual voters behind a proxy under a clean seal, by one voter on another network. It was undone. The same model showed that a lane must count which opens during the blackout (`TestABlackoutHoldsAQuestionThatOpensInIt`).

**Cost.** One voter ends a blackout that began before all earlier questions had closed.

**What is left.** Within one question, three hang-ups still hold the office unless twelve others come. That is the third of the [two runs](../two-runs.md).
