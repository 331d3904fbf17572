# A change of host showed a ballot, and a host could never recount

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Two villages were counted at one, and then with a third's single ballot at the other. A host with two rival returns had every true recount refused.

**Cause.** A count was compared with each earlier one of its own town, and with no other.

**Fix.** A count is refused if any sum or difference with published ones newly leaves too few ballots. The command checks that before it sends, since a town's office knows only its own. Identical figures always pass, as the correction of a misnamed guest. If they are equal by chance, that shows that two guests voted alike. The random test found that such a pair must both stay in the search.

**Cost.** Some changes of host are refused.

**Test.** `record.TestSubtractionIsJudgedOnEveryTownsCounts` and `TestRandomCountsAgreeWithAPlainModel`.

**Still open.** The random model passes seeds up to 6,988. In the next, two joint counts with one guest are equal by chance, and a third count then leaves a small one by subtraction. That was not traced further.
