# Extensions, letters and exports gave hours that did not hold

**Found by** a model that had not written the code, on real processes.

| How it showed | Fix | Test |
| --- | --- | --- |
| The plan named a `deadline`, and `extend --until 13:29` turned voters away at 13:17 | `--until` is meant as the plan meant its time, and the command prints the voters' deadline under every plan | `TestAnExtensionGivesVotersTheDeadlineThatOfficialsName`, `federation.TestOfficialsMeanATimeAsThePlanDid` |
| A letter let residents vote on paper until `paper_closes`, from which moment the desk refused their cards | A letter gives the plan's `paper_deadline`, which must be earlier. Without one it gives no hour, and refers to the town | `letters.TestNoLetterGivesVotersTheClerksLastMoment` |
| A deadline of 23:59 put the eCH-0252 delivery on the next day | The polling day is that of the voters' last deadline | `ech.TestADeadlineJustBeforeMidnightKeepsItsPollingDay` |
| The results and the record gave only the closing times | They give the plan's deadlines too | `results.TestTheResultsGiveTheVotersOwnDeadlines` |

**Cause.** A poll has two times: until when voters may come, and when it closes. The manifest had only the second, and each reader guessed the first. Now `federation/polls.go` has the functions between the two.

**What was not chosen.** A letter without `paper_deadline` could give the online deadline, which always holds. But where online voting ends on Saturday and the polling station opens on Sunday, that would send paper voters away. The desk could take cards for a while after `paper_closes`, but the embargo and every stored log go by that time.

**Cost.** A plan with paper polls needs one more line to have an hour on its letters. The monitor still gives closing times only. Under manifest 6 `--until` stays the closing time, since that manifest does not say what its plan named.

## What the first fix broke

Another model that had not written the code found these three on real processes.

**A town's own template said "1 January 0001".** The field `.PaperCloses` had become the plan's `paper_deadline`, which no vote of 0.11.0 has. It is now that deadline, or else the close of the paper polls as in 0.11.0, and the built-in letter uses the new `.PaperDeadline`. To fail the print would have broken templates that follow the released reference. The cost is that such a template still gives the clerks' last moment if the plan names no deadline. The test is `letters.TestAnOwnTemplateHasATimeForPaperUnderAnyPlanWithPaperPolls`.

**`letters print` refused the plan's own page,** if 0.11.0 had frozen it as `.../index.html`. That release put the waiting room beneath the file, so the page was read back with a slash at its end. `VotingPage` now drops that slash. The test is `setup.TestLettersTakeThePageOfAPlanThatNamedItsFile`.

**The district's results gave one town's extended paper deadline to everybody,** since they took it from the last paper poll beneath the office. One town's long online extension removed the paper lines altogether. A page now gives the office's own paper hours, and later ones as those of some places. An office with children reports only the last paper poll beneath it, so its page gives the plan's hours even if all its towns were extended. That errs on the early side. The test is `results.TestOneTownsPaperDeadlineIsNotToldToAll`.
