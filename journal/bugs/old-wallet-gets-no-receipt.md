# After an upgrade, an interrupted voter never got her receipt

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Her ballot was in the total of a vote of 0.8.0. `vote` asked no server, and said for ever to run it again.

**Cause.** Every visit under an older manifest ended at once, even one that only asks about a run.

**Fix.** Under a manifest of 0.7.0 or 0.8.0, a wallet whose ballot may have left asks the office, which still has the receipts of its runs.

**What failed.** The same for 0.6.0 and earlier. Their ballots were cast apart from their runs, by messages that no office has any more, so the visit hung. That part is `old-wallet-gets-no-receipt`, and `vote` no longer advises a repeat.

**Cost.** None.

**Tests.** `compat.TestEveryReleaseStillOpens` now demands the receipts of those releases' unfinished wallets, and fails without the fix.
