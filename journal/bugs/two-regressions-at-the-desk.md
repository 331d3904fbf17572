# Two fixes to the desk refused honest clerks

**Found by** a model that had not written the code, on real processes.

| How it showed | Cause | Fix | Test | Cost |
| --- | --- | --- | --- | --- |
| A clerk took another town's card out of a list, and read it again. Every other card was then a second card | [Stray cards now count](lists-and-returns-with-something-unread.md) in a list's name | A desk notes the name under which it first read the same residents' cards, and uses it if no stray card is new. Without that condition, a third model got a second card past it. It also notes the shorter list's own cards, or that would be a new tray once another book is given | `TestAListIsTheSameTrayWhicheverBooksAreGiven` | Up to two small files for each list. At another desk the changed list is a new tray |
| After a smudged card, the desk advised `--tray`, and then refused that | Such a tray now counts as finished | It advises a new tray, which is safe for a card that was never sent | `TestATraysNameServesNoOtherPile` | None |
