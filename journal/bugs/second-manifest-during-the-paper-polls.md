# A question could be put again while its paper polls were open

**Found by** a model that had not written the code.

**How it showed.** By reading, and then in a test: after the online close, a second manifest with the same question needed no `--replaces`, and so kept no cancellations.

**Cause.** The `.served` files had only the online closing time.

**Fix.** They have the later of the two. Lines that 0.9.0 wrote stay as they are.

**Cost.** None that is known.

**Tests.** `TestAQuestionHasNotClosedWhileItsPaperPollsAreOpen`.
