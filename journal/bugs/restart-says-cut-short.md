# A restart missed voters who had said goodbye

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Three voters were held, and left. After an orderly restart the office waited until its hard stop, and said `cut-short`. With voters who leave, the random closes showed the same after a failover.

**Cause.** After a restart every held voter was guessed to be connected. After a failover so was each who had been named while lodging.

**Fix.** The log has the names of those who are connected near last call, in place of the guess. A name says whether its voter was held already, so one who has been answered since is not missed (`line/names.go`).

**Tests.** `TestARestartMissesNoHeldVoterWhoHasLeft`, which fails without the fix, and village seed 686, which failed without its second half.

**Cost.** From a minute before last call, an office with a line logs up to one small entry a second.
