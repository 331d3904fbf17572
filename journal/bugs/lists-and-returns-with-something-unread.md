# Desks and returns went wrong when a book was not read

**Found by** a model that had not written the code, on separate processes. Each test fails without its fix.

| How it showed, and the cause | Fix | Test | Cost |
| --- | --- | --- | --- |
| A list that was read again with a hamlet's book gave `SECOND CARD` for each accepted card. The tray's name had only the cards in the books | It has every card of the list | `TestAListIsTheSameTrayWhicheverBooksAreGiven` | At [another desk](two-regressions-at-the-desk.md), a list from which a stranger's card is removed is a new tray |
| A recount with `--via` showed a late envelope's choice, once the town came back with the first return. Only a recount at the town itself was refused if that could not be read | Both are | `TestNoRecountPassesByTheOnlyOfficeThatHasTheReturn` | If the first return is lost for good, officials leave out `--recount`. If they do so falsely, the choice still shows |
| While the district was down, a host's repeated return "said something else", and a first one did not add up. An unread book was taken for one without guests | The host's own return names them, or else the refusal names the outage | `TestAHostKeepsItsGuestsWhileTheDistrictIsDown` | None. A first return still needs the district, or its guests' rows |
| A return under the embargo was "NOT KNOWN to be filed", like any that timed out | It is "NOT TAKEN yet" | `TestAReturnUnderTheEmbargoIsNotCalledUnknown` | None |
| `reinstate` called the letter of a correction's paper voter good again, who has none | It says so | `TestACorrectionGivesTheDeadNoLetter` | None |
