# The results and the monitor misstated the wait for a count

**Found by** a model that had not written the code, in a browser on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With one town paused, the results waited for twelve sound ones | They listed every empty slot, also those that only the embargo held | They follow the children that a parent says may be open | `results.TestATotalWaitsOnlyForTheTownThatHoldsTheEmbargo` |
| After an extension in another branch, a page and its monitor gave the old time of the count | Neither asked the district, which alone knows of all branches | Both go by `ReferendumStatus.LastPoll` at the district | `results.TestAPageGivesTheTimeOfACountThatAnotherBranchHasMoved` |
| The monitor advised `return` while the offices refused it | It waited only for the planned paper polls and those of its own top office | It waits for that same time, and for the end of the embargo | `monitor.TestNoReturnIsAdvisedWhileAnyPollOfTheDistrictMayBeOpen` |
| The monitor gave one deadline in two zones | It used the machine's zone, and the offices the vote's | It uses the vote's | The same test |
| It gave no advice on an extension for a town that was down at the deadline | It went by the town's own list of interruptions | It advises one for when the town is back | `monitor.TestAnExtensionIsAdvisedForATownThatIsDownAtTheDeadline` |
| A town whose province was off too "may have been extended" after the result was certified | Its page used only its own seal | It gives the online figures that its parent's seal has | `results.TestASilentTownHasTheFiguresThatTheSealsAboveHave` |
| "About 732 would have come" in a town of 120 | The estimate had no bound | It is at most the town's non-voters | `monitor.TestItNamesATownThatHasFallenSilentBeforeTheDeadline` |
| The row of a return did not add up | It showed only the options | It states its neighbours' ballots, and those for no option | `results.TestARowOfAReturnAddsUp` |

The same change counts late registrations in "On paper", gives the close of the paper polls in a record, and names a downloaded seal after its question.

**Cost.** A page without a count asks the district for its status, and so does a monitor beneath it after the close.

## In a browser

Tests of these rows in Chromium, and a random test of every form, found four things left.

| How it showed | Fix |
| --- | --- |
| The page of a silent town had no paper figures | It has them from the district's book |
| Headings still broke inside words on a phone | Long ones stand upright there. A smaller type did not fit the German ones |
| "Up to 90 paper ballots" from a failed town of 80 | The figure is right, since nobody can ask that town how many spare letters it gave out. The words now say so |
| Under manifest 5 a certified page said 4 not served, and its own figures, the CSV and both recounts said 5 | `Canvass.Unserved` gives the one figure |

The browser's tests are in `internal/web/truth_browser_test.go`. `audit.TestTheAuditOfPaperAndTheResultsFollowAPlainModel` plays 74 votes with paper, dropped ballots, newcomers, extensions, withdrawals, failures and groups under manifests 5 to 7. It holds the certificate, the audit, the text, the page, the record, JSON, CSV, NIST and eCH-0252 against a plain model, from the offices and from the archive. The second verifier reads the same archives. Its offices are stand-ins that serve signed records, and all its counted ballots are on paper. The bound of the monitor's estimate has only its test of the text.
