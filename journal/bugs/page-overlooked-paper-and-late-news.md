# The voting page overlooked paper, cancellations and a withdrawal

**Found by** a model that had not written the code, in Chromium on real servers.

**How it showed.** After paper was taken behind the online close, the page said "You did not vote", and a second device accused the first. A voter whose town had missed its floor was told to check again after the close, and not that paper polls were open. A screen that said "held" outlived a withdrawal. A cancelled held ballot was only "not saved", and paper for one question seemed to void the saved ballots of the others. Three more texts were false after last call, in the voter's own browser, or after the close.

**Cause.** The office's briefing had only cancellations from before the online close. The check of the count learnt of a missed floor only from a seal, which open paper polls keep back. The page preferred its wallet's result to the office's word that the code was cancelled, and looked for a held ballot in the news, where a withdrawal had already replaced it.

**Fix.** A briefing counts paper as a cancellation whenever it was taken (`office.Node.Brief`). Before a seal, a majority's word that a held ballot is not served gives "below the floor" (`voter.count.askOverruled`), also in `verify`. The office's word on a cancellation overrules every result but a saved one. The texts go by whether other ballots count, and whether voting has closed. Enter submits a check code, and its problem stands below it.

**Cost.** The check of a held ballot before the seal asks each replica once more.

**Test.** The shards "paper and late news", "a later question" and "what stays on the device" of `page.TestBrowser`.
