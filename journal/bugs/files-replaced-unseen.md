# Receipts and proofs were replaced unseen

**Found by** models that ran `vote` and `verify` of 0.7.0 as a household would.

**How it showed.** A housemate's `vote` replaced a voter's receipts (`receipts-overwritten`), `--proofs` a whole proof (`proof-replaced-by-less`), and `--evidence` her own secrets. On a full disk `vote` said that the wallet had receipts which it lacked (`receipts-not-in-wallet`). By reading, a pipe or a device was renamed over.

**Cause.** The check asked only whether a file held receipts of this vote.

**Fix.** `native.UpdateFile` reads the old file and writes the new one under a lock on the directory, since two voters of one batch finish together. The new file must have every ballot, secret and seal of the old. Only ordinary files are replaced. `ErrNotKept` tells the command that the wallet is behind.

**Tests.** `TestVoteAndVerify`, `native.TestUpdatesOfAFileTakeTurns` and `native.TestAPipeIsNotReplaced`.
