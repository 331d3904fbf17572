# After an accepted loss, a refused card failed the town's audit

**Found by** a model that had not written the code, while it checked [the seal after a loss](accepted-loss-stopped-the-seal.md).

**How it showed.** A desk read a tray of two cards, and refused one, whose resident had lodged. The town then accepted a loss, gave up her batch and sealed. The audit said that the seal had one vote on paper and the log two.

**Cause.** The published registration has both cards, and an audit has it take each one that is in no batch. The town went by who had a saved lodgement at the time. The two agreed until a saved lodgement could be given up, or be held again.

**Fix.** The box remembers the cards that a published registration has passed over. It takes such a card once it is certain that the lodgement will be in no batch: when that is given up, or is still held at the close. Until then no order can cancel the credential, since an audit would take the card first. See `ballotbox/cards.go`.

| Way | Verdict |
| --- | --- |
| Let the recounts accept either count after a loss | Not built. The returns must match that count exactly, and a later order for the same card would still not fit |
| Take the card of a held lodgement at once | Not built. A floor nearly always stands again, and her ballot then counts |
| Let the desk accept her card at a second reading | Not built. The published lists of the cards that each order took would have to change, and readers rely on those staying as they are |

**Cost.** Such a resident counts as registered for paper, but her paper ballot stays refused, so she has no vote in that question. If the registration came after the close, the audit notes that the office's list has fewer cards than it finds.

`verify` also told a voter who stayed held after a loss that fewer than the floor had voted in her town. It now says that too few ballots stood together.

**Test.** `TestARefusedCardIsTakenOnceItsLodgementWillBeInNoBatch`. All three cases fail without the fix.
