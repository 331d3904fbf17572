# A change of host showed a ballot, and a host could never recount

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Two villages were counted at one, and then with a third's single ballot at the other. A host with two rival returns had every true recount refused.

**Cause.** A count was compared with each earlier one of its own town, and with no other.

**Fix.** A count is refused if any sum or difference with published ones newly leaves too few ballots. The command checks that before it sends, since a town's office knows only its own. Identical figures always pass, as the correction of a misnamed guest. If they are equal by chance, that shows that two guests voted alike. The random test found that such a pair must both stay in the search.

**Cost.** Some changes of host are refused.

**Test.** `record.TestSubtractionIsJudgedOnEveryTownsCounts` and `TestRandomCountsAgreeWithAPlainModel`.

**Seed 6989** of the random test. Two hosts with two ballots each counted the same guest in turn, and got the same figures. The second count passed as a correction, and showed that both hosts had voted alike. The third count, at which the test noticed, was an empty one. The command now takes equal figures for a correction only if officials give `--miscounted`, and otherwise refuses them like any others. The test no longer excuses them. `canvass.TestEqualFiguresCorrectAGuestOnlyIfOfficialsSaySo` fails without that.
