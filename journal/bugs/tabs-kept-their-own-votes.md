# Tabs kept their own copies of a vote

**Found by** a model that used the page of 0.7.0 in Chromium, with full disks and frozen tabs.

**How it showed.** A withdrawn "no" was counted in place of "yes" (`stopped-vote-cast-by-other-tab`). The tab in view waited for a frozen one (`viewed-tab-waits-for-frozen-tab`). A closed tab's vote was never sent though another was open. Two people were both "vote 1", a forgotten code came back, a reload just after Cast lost the choices, and after the browser cleared its storage a ballot counted without a receipt. By reading, a Stop that failed on a full disk left choices that the next visit cast.

**Cause.** Each tab held the choices, the number and the wish to forget in memory, wrote them back at each try, and read the ledger only at load.

**Fix.** Cast only stores, and has failed if that fails. Stop only deletes, after it has fenced out every try and read the wallet. Each try reads the stored vote, so any tab with the code carries it on. Ended votes stay in the ledger for ten minutes, and keep their numbers. Tabs in view share a lock, and each second one of them takes any vote whose holder does not have it. That needs no event, so it does not matter in which order a thawed tab hears things. A write that finds the storage cleared claims it again.

**Cost.** The join waits for three small writes.

**Wrong guess.** A tab at first took the lock for being in view only at its next tick, so a second window stole the vote back in between.

**Tests.** `page.TestAStumbleAtEachStep`, and the mishaps of `page.TestBrowser`.
