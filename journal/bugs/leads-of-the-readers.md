# Small faults of the readers

**Found by** models that had not written the code, by reading or in one run.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| `results --archive` always exited with 3 for the archive of a part. The fix for unread returns had caused that | The district's book was no part of it. Now it is | `results.TestTheArchiveOfAPartHasTheReturnsThatItsResultNeeds` |
| A static download that was taken away stayed away for five minutes | A settled page forgot it after one pass. Each pass now tries what is lacking | `ech.TestADeliveryComesBackBesideASettledPage` |
| A town's result said nothing although the total has another seal of it | The seals above were not compared. It now says that it is not known to count, and its record cannot be signed | `results.TestATownsResultSaysIfTheTotalHasAnotherSealOfIt` |
| The public page of a town without a relay said that it takes no votes | It went by the monitor's "down", while voters can lodge | `results.TestATownWhoseVotersCanOnlyLodgeIsNotSaidToBeStopped` |
| `check` called a box empty that holds a lodged ballot | It looked only at tokens | `preflight.TestEachFaultIsReportedUnderItsTopic` |
| A name such as `x;=2+2` is a formula where spreadsheets split at semicolons | Only a cell's start was guarded | `spreadsheet.TestNoSemicolonStartsAFormula` |
| Pages of other origins could not read `Referendum-Amendments` or `Retry-After` | They were not exposed | The table of requests in `public/handler_test.go` |

`results.TestRandomCounts` plays returns, recounts and certificates while each office's book is sound, refused, silent or old. It holds the results against a plain model. It has no shared counts, movers or withdrawals.

## Still open

These have no test.

- A running `results --listen` can miss a district whose replicas have all moved, until a page makes it ask another office.
- eCH-0252 has no `countOfVotesWithoutAnswer` for a group. The totals do not say who skipped one question and who all three.
