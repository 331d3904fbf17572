# Telling a card that is read again from its copy

**Problem.** An office answers `REPEAT` when a card comes twice under one pile's id, and the clerk then puts its ballots into the box. In 0.10.0 the id came from `--tray NAME`. A clerk who used a name on two days let a copied card in twice. The desk's notes caught that only from the first new card on.

| Option | Why it was or was not chosen |
| --- | --- |
| Refuse a finished name, as before | Until the first new card, another pile has the same bytes as the old one |
| A random id for each pile, which a name resumes while the pile is unfinished | This was the first plan. A session that is killed or has an `UNKNOWN` never finishes, so its name stays good for the next day's pile, and every card in it can pass again |
| A random id for each scan, which the desk keeps only for the cards in doubt | Chosen. No name takes part, and going on after an interruption needs no option |

A card is in doubt from just before it is sent until the clerk has gone on to the next scan, or ended the session. The first draft settled a card as soon as its line was printed. But a power cut can take the screen before the clerk has read that line, and the envelope would then have been refused as its own copy.

A list has no clerk who acts line by line, so its id is a hash of its cards, as before. A name of the clerk's own is mixed into that hash, so it can separate two piles and never join them. A list grows only under its hash, and only with every card that the desk has noted for it.

**Costs.** Each of these is a refusal, and none lets a ballot in twice.

- An accepted card that is scanned again is a `SECOND CARD`, also after an interruption.
- Another desk can resolve a card in doubt only with the first desk's folder of notes.
- A list from which a stray card was taken needs `--tray`. `Pile.Recall`, which guessed that, is gone.

**What remains.** Two piles that consist of copies of exactly the same cards give the same list, which must answer `REPEAT`. So does a copy of a card in doubt, once.

**Tests.** `TestATraysNameServesNoOtherPile` on real replicas, `clerk.TestOnlyACardInDoubtIsSentUnderItsOldPile` and `clerk.TestAListGrowsOnlyWithAllItsCards`.

## A check by a model that had not written the change

It found no way to pass a copied card beyond the two under "What remains". On real processes, a list that 0.10.0 had read gave `REPEAT` under this release, and could grow under its old name.

Those two cases were in no document for users, and the guide told the clerk to put the ballots of any `REPEAT` in once. A closed terminal window leaves its last card in doubt, so the case is not exotic. They are now limits in guarantees.md, and the guide tells a clerk to set aside an envelope that she has not scanned before. The reference also advised copying the desk's notes to another machine, where each copy would have passed a card in doubt. It now says to move them.
