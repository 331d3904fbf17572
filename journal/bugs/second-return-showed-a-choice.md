# A second return could show a choice while the first could not be read

**Found by** a model that had not written the code, by reading it.

**How it showed.** A town hands a count of 1,199 ballots to the district, since its own office is down. Later its office is back and the district is down. A count of 1,200 without `--recount` then passes for a first return, and the two published counts show one envelope. So it is if the first return has been lost.

**Cause.** A count was held only against the returns that could be read at that moment.

**Fix.** `return` and the clerk's page keep a copy of each return before they send it, in `MANIFEST.returns`. Every later count is held against the copies too. A copy is dropped if its office has refused it.

| Other option | Why it was not chosen |
| --- | --- |
| Take no first count while the district cannot be read | That closes the case from any machine, but no town could make its return during an outage of the district. It does nothing for a lost return. [It was tried](../first-count-waits-for-the-district.patch), and at least three tests that have a town file during such an outage then failed |
| Have the district judge the second before it publishes it | The town's own office has published it by then |

**What is left.** A second return from another machine, or beside another copy of the manifest, still passes. It is *second-return-shows-a-choice*, with a marked test.

**Cost.** One synced file for each run. A return whose fate is unknown counts as published, so a count that differs from it by a few ballots needs `--miscounted`.

**Tests.** `canvass.TestASecondReturnShowsNoChoiceWhileTheFirstCannotBeRead` and `canvass.TestARefusedReturnBarsNoOther`.
