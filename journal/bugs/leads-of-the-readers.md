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
| A running `results --listen` missed a district whose replicas had all moved | It asked nobody who knew. It now calls a silent office's keepers, whose answers bring the amendments | `results.TestARunningReaderLearnsWhereASilentDistrictHasMoved` |
| A town's majority was called unknown for contested envelopes that had never left it | They were counted among the ballots that went to its host | `web.TestAGuestsContestedEnvelopesCrossNoBorder` |
| nginx sent Brotli for `br;q=0` | Its rule ignored the weight | "behind nginx" in `page.TestBrowser` |
| A failed province's own list had its towns' online ballots in their totals | Only a failure beneath the result's office left them out | `results.TestAFailedProvincesOwnListHasOnlyPaper` |
| From an archive, a lost town's own question blocked the canton's delivery | Only a live office could be silent | `ech.TestALostTownsOwnQuestionHoldsUpNoDelivery` |
| The second verifier failed an archive that the audit passed with the auditor's own amendments | It did not read those beside `--manifest` | "an auditor's own amendments count" in verifier/test/amendments.test.js |

`results.TestRandomCounts` plays returns, recounts and certificates while each office's book is sound, refused, silent or old. It holds the results against a plain model. It has no shared counts, movers or withdrawals.

## Not changed

These have no test. The first was run on real processes, and the others were judged by reading.

| Lead | Why it stays |
| --- | --- |
| A reinstated voter who only looks at her withdrawn ballot is sealed as not served | Her question for a receipt is a join like any other. She did ask in time, may vote, and has no ballot in the count, which is what that number says |
| eCH-0252 has no `countOfVotesWithoutAnswer` for a group | That is the number who answered another question of the group, and not this one. Each question has its own tokens and its own sum, so nobody can know it. The other figures are true without it |
| The page offers the questions to a voter who is still cancelled | The office refuses her ballot, and the page then says why |
| A browser that is killed just after "saved" can list the vote as having no receipt | The receipt is in the wallet, and her next visit shows it |
| After Stop with a silent office, "not saved yet" stays until the enquiry ends | The vote is stopped all the same |
| A page in parts cannot load its checking client after a restart with other settings, or once another vote is in its folder | It says that a download failed, and a reload mends the first case. The default page has that client from the start |
| At 32 kbit/s the client's download outlasts the two idle minutes | The screen is cleared and the download goes on, so the voter types her code again |
| Behind cache.conf, nginx's error log has addresses while the page's server is down | Its paths name a town only with `--no-whole-manifest`, which is for where nobody can log requests |
