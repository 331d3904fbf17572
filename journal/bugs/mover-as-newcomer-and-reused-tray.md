# A mover was admitted as a newcomer, and a reused tray passed a second card

**Found by** the model that wrote the desk. The guide only warned of both.

## The mover

**Cause.** `admit --new` knew only its own town's poll book, although the import had read the whole register.

**Fix.** The import notes a check value of each id that the list has at another office, and `admit --new` refuses those. It also knows a resident of its own whose id differs in capitals or punctuation.

**What remains** is *newcomer-has-another-letter*. If each town has its own list, the same command admits a true newcomer with that id and name, and nothing that the town holds differs. A shared index of all residents would publish who is on which roll, and towns number their residents independently.

**Cost.** `elsewhere.csv` has about 35 bytes for each other resident of the list, and `admit --new` reads it.

**Tests.** `TestACorrectionGivesTheDeadNoLetter` and `clerk.TestAPastedIDGetsNoSecondLetter`. Both fail without the fix.

## The tray

**Cause.** The office says `REPEAT` for a card that comes twice under one name, and nothing knew which cards a name stood for.

**Fix.** A desk notes the cards of each tray beside its key. Once a reading has ended with an answer for every card, the name takes new cards only with all the old ones, as a list that has grown.

**What remains** is *second-card-begins-a-reused-tray*. Until its first new card, another pile has the same bytes as the old one read again, which must say `REPEAT`. A name that the program made can also be reused at another desk, which has no note.

**Cost.** The notes take 32 bytes a card. After Ctrl-D, new cards need a new tray.

**Test.** `TestATraysNameServesNoOtherPile`, which fails without the fix.
