# A try before the opening made a punctual voter late

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Two voters began before last call while their office was down, and restarted their programs after it. The one who had also tried before the opening was told that voting had closed.

**Cause.** That try left a ticket. The client took any ticket for a date, and so did not say since when it had been trying. The office ignores a ticket from before a question's opening.

**Fix.** Both go by `Manifest.UnopenedAt`.

**Cost.** None that is known.

**Test.** `voter.TestALaterVisitIsDatedFromCast`. Its other tickets were dated 1970, and now have the date of the opening.
