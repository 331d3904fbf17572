# The wallet learnt of an answer after it had left

**Found by** a model that killed the command and Chromium of 0.7.0, and filled their disks, as separate processes.

**How it showed.** A ballot counted, and its voter was told "not saved", "Stopped. Nothing was cast" or that another device had voted. Its receipt was never fetched if the next visit came after the close, or named another question. The scripts were `page-loses-receipt-after-close`, `stop-says-nothing-cast`, `not-saved-but-counted` and `counted-ballot-forgotten`. The journal had admitted two more forms: seven reloads pushed the token out of the wallet, and a lying leader could have it called not saved.

**Cause.** To save a write in the batch's path, tokens were stored at the join and their run only after the answer. Every stored token then might have answered, and four places each guessed whether it had: a flag that only `Start` set, any *queued* frame, the kept choices, and the page's own flag.

**Fix.** The wallet is written before the answer, and nothing is sent if that fails. Offered tokens are no longer stored. `Wallet.MayCount` is the one test of what may count, and only a seconded refusal ends it. Every visit asks about all of it. New ballots are made only of the visit's own choices, since taking the wallet's had cast a choice that its voter had replaced. The format is unchanged: a token without a run is from 0.7.0, and may count.

**Cost.** One synced write before the join and one before the answer. A run allows only 50 ms for jitter, so the join declares 200 ms and four times the first write. A batch waits that much longer for a silent member with a real disk. A voter who stops after a void run is told "may count" until the close.

**Weighed.** Keeping the old order, and calling every offered token "may count", needs no write. But then each reload would leave Stop unable to say that nothing was cast, except on the leader's word.

**Wrong guesses.** The first write also rewrote a wallet of 0.1.0 under a vote that takes no ballots, which the compatibility test caught. The page at first never asked the office about a stopped ballot, because the foyer takes "not known" for settled. The four scripts need an answer that leaves while the disk fails, so they were adapted: they kill just after the answer, or let 0.7.0 make the first visit.

**Tests.** `voter.TestKillsAndChangesOfMind`, `TestEveryVisitAsksAboutAllThatMayCount`, `TestAPlaceInLineIsNoProofThatABallotDoesNotCount`, `TestAnEarlierChoiceIsNeverCastAnew`; `page.TestAStumbleAtEachStep`, and "the storage of 0.7.0" and "no answer leaves unless the wallet has it" in `page.TestBrowser`.
