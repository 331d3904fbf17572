# Three hang-ups never lapsed

**Found by** a model that had not written the code, on real processes. It came with our fix for proxies that stay down.

**How it showed.** Three voters closed their terminals, and ten more got through afterwards. The office still closed 100 s late and said `cut-short`, even in a question that had opened later.

**Cause.** Hang-ups raise a doubt only while hardly anybody gets through. Once raised, it stayed until four others had come for each, and outlasted the questions for which the missing could have come back.

**Fix.** Such a doubt lapses 15 s after the last hang-up, if so many have got through that it would not have been raised. Any missing voters are forgotten once all lanes have closed that were open when they went, and somebody gets through.

**Tests.** `line/testdata/missing.txt` and `TestAnOldBlackoutHoldsNoLaterQuestionThatAVoterReaches` both failed before.

**Cost.** If a proxy of only some voters fails, and others get through, the office waits 15 s and one way back for it, as 0.9.0 did.

**What is left.** If nobody at all comes after the hang-ups, the office still waits. That is the third of the [two runs](../two-runs.md).
