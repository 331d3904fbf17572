# A host could not follow its guest's recount

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Three true counts were refused once the guest had filed first: a decisive one under the floor, one that admits the guest's decisive envelope, and a first one whose guest had reached the floor.

**Cause.** They were judged on a book in which the two towns disagreed, which is what they would have ended. The last was refused for its number alone.

**Fix.** The first is judged with itself in place, and the second on the book as it was counted. Only a guest's own first return must be under the floor.

**Cost.** None.

**Tests.** `record.TestADecisiveRecountMayChangeItsGuestsNumber`, `canvass.TestAGuestsDecisiveEnvelopeNeedsNoJointSheet` and `TestAHostsFirstCountAgreesWithItsGuestsRecount`. Each fails without the fix.
