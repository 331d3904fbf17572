# Four readers took what they could not read for nothing, or for the latest

**Found by** a model that had not written the code, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restored district confirmed a superseded archive as the latest. The results called its old certificate certified | The audit counted answers to `paper-so-far`, which only show that a book has had that length | Only `paper` confirms. No result speaks of a certificate while the returns are unread | `audit.TestOnlyADistrictThatKnowsItsLatestBookConfirmsAnArchive` |
| A record to be signed had "Extensions: None" while the extended town was off | An extension of the paper polls comes with a town's late orders, and unread ones counted as none | Such a town's extensions are unknown, so the record is incomplete | `results.TestChangesOfTheRollsAreAddedUpFromBeforeAndAfterTheSeal` |
| A NIST report left out unread towns, and exited with 0 | Only eCH-0252 asked whether all offices beneath were known | Both go by one list. The report's notes name them, and the command exits with 3 | `results.TestANISTReportNamesTheTownsThatItLacks` |
| `results --format record` exited with 0 for a record that could not be signed | It only printed a warning | It exits with 3 | `TestARecordThatCannotBeSignedExitsWith3` in `cmd/referendum` |

**Cost.** In a vote with paper polls, a record now needs every town to answer, or an archive.
