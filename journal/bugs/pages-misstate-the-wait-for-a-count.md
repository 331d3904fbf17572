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

**Cost.** A page without a count asks the district for its status, and so does a monitor beneath it after the close. The tests read the pages' text, and none of them uses a browser. The page of a silent town still has no paper figures and no `count` in JSON. The most paper ballots that a failed town can return still includes its spare letters, since nobody can ask it how many it gave out.
