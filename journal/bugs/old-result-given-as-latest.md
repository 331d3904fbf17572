# Pages and files gave an old result as the latest

**Found by** models that had not written the code, on real processes of 0.9.0.

**How it showed.** An open page still said "Passed" after a second certificate had turned the outcome. `results --static` never renewed `all.csv` after one. The served record offered "We certify" with the notices of the previous reader's visit.

**Cause.** A certified result was taken for the last, so its page stopped asking. Downloads were renewed only with a page that had changed or still asked. The notices were given at any age while they were fetched again.

**Fix.** Every page goes on updating, every 30 s once it awaits nothing. The pass that renews all pages renews all downloads. Notices that have missed two renewals are awaited like missing ones.

**Test.** `web.TestAPageWithAnOutcomeGoesOnBeingUpdated`, `TestAFolderRenewsTheDownloadsOfAnUnchangedPage` and `results.TestAReaderDoesNotGetTheNoticesOfAnEarlierVisit`.

**Cost.** Each page that stays open asks twice a minute, where it had stopped.
