# After an upgrade, an interrupted voter never got her receipt

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Her ballot was in the total of a vote of 0.8.0. `vote` asked no server, and said for ever to run it again.

**Cause.** Every visit under an older manifest ended at once, even one that only asks about a run.

**Fix.** Under any manifest, a wallet whose ballot may have left asks the office for the receipts of its run.

**What failed.** At first the same visit hung for 0.6.0 and earlier. Their receipts covered salts that no office has kept, and offices did not note which run had spent a credential.

They now note that as they replay such a log, and sign the run's plain ballots with a salt of zero. The voter signs her ballot again from her wallet's seed, and looks for it among them. One that is not there was never cast, and is called not saved.

**Cost.** The salt hid which ballots shared a bundle. A new receipt covers a whole run, which the sealed log shows anyway. The wallet is saved in the present format, so its own release no longer reads it. If her run came to nothing, her visit waits for the close, as under later manifests. A plain token that a later release has already saved without its seed stays "not known".

**Tests.** `compat.TestEveryReleaseStillOpens` starts each release's stored replicas. It demands receipts that lead to the total for the unfinished wallets from 0.3.0 on, and "not saved" for the two before. It fails without the fix, as does `voter.TestAWalletFromBeforeEncryptedBallotsAsksForItsReceipt`.
On real processes with the program of 0.6.0, a voter who was killed before her receipt got status 3 without the fix. With it, `verify` followed her ballot to the total.
