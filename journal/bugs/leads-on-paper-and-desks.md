# Leads on paper, desks and exports

**Found by** models that had not written the code, by reading or in one run.

Each test failed before its fix.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| A row under a merged cell was signed for the question of `--referendum` | An empty cell always took the option. It is now refused below another question | `canvass.TestAMergedCellSignsNoRowForAnotherQuestion` |
| A sheet published two rulings, although the first made the second needless | Each was judged without the rows before it | `canvass.TestASheetHasNoRulingThatItsFirstMakesNeedless` |
| A village's withdrawal voided a group through a tie-break that nothing rested on | Any void question did. The second verifier had the same fault | `record.TestAVoidTieBreakVoidsOnlyAGroupThatNeedsIt` |
| NIST said `completed` while the outcome awaited paper | It asked only whether a return was owed | `results.TestNoReportIsCompleteWhileTheOutcomeAwaitsPaper` |
| The last vote's book gave `REFUSE` to every good card | Before it refuses such a card, the desk now asks whether the office knows the book | `TestNoGoodCardIsRefusedForTheDesksBookOrItsScannersSuffix` |
| Cards that end in a tab or a bare CR were joined | Only a line feed ended a scan | The same |
| The monitor named only the first total that was held up | Its own alarm hid the others | `monitor.TestEachTotalThatIsHeldUpIsNamed` |

**Cost.** A card that no book has is `UNKNOWN` until the office has answered once.

The import also no longer calls a mover on paper dead, and a refused link is known by its alert's number.

## Not changed

| Lead | How it was tried, and why it stays |
| --- | --- |
| A second return without `--recount` passes at the town while the district, which has the first, is down | Read. It has the bytes of a first return, which a town must be able to file then |
| A tie-break's unopened ballots must be counted to certify it, even if neither text has passed | Read. Each question has its own certificate, and that one's outcome does depend on them |
| `audit --office` lacks returns that were handed to the district | Read. It shows that office's own book, and states no binding outcome |
| A vote is void while a failed town's paper is out, if it has no `paper_closes` | Read. Without paper polls no outcome awaits a failed town, and its return is taken if it comes |
| A guest whose ballots burnt with its host must count them | Read. It can return none, with a reason |
| A typed number voids a vote, or hides a withdrawn shared box | The book's random test has false numbers beside withdrawals, and 30,000 seeds state no wrong outcome |
| A province whose other towns have withdrawn refuses a failed town's return | Read. The district takes it |
| Paper for a question whose count stands costs the resident her letter in a correction | Read. She is owed the other ballots on paper |
| A dead mover stays on paper while her last town has not withdrawn | Read. The import refuses her until that town answers |
| A resident who moves away and back needs another id. A replacement's card shows the spare's id. A mover's used question is refused with a vague reason | Read. No vote is lost or doubled |
| A paper key's move is too long with some 330 questions | Read. The command refuses it |
| A running `results` that once read a lost town's own seal keeps its canton's delivery at 503 | Read. It has that town's online figures and not its returns, so it must not deliver them. A restart ends that |
| One failed write ends `results --static` | Read. It exits with the error, and a supervisor starts it again |
| "4 of 4" towns are counted while a fifth, with only spares, owes a return | Read. The same page names it, and states no outcome |
