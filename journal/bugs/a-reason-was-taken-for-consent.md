# A word in a certificate's reason was taken for consent

**Found by** a model that had not written the code, by reading it.

**How it showed.** Under manifest 5, the late orders of the town B could not be read. `certify --reason "D has failed, and B has not"` then took all of B's held ballots as dropped, and drafted an undecided result for a vote that was decided. A town with the id `A` was named by any reason that began with that article.

**Cause.** `readVoided` looked for the town's id among the words of the reason.

**Fix.** Officials name such a town with `--without-late-orders`, and no text is searched.

**Test.** `TestNoReasonForSomethingElseTakesATownsLateOrdersForNone`.
