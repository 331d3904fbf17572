# One stale answer made a wallet drop the ballot that counts

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A deposed leader repeated that it held a voter's withdrawn ballot. Her wallet took that for another device's, dropped her new one, and said "not saved" for good.

**Cause.** The word that a ballot is held was taken for final.

**Fix.** Only a saved ballot makes a wallet drop one for which it has a statement. A held one puts it in doubt, and the next visit asks again. A voter who stays waits for the final answer.

**What failed.** At first the doubt ended her visit too, and `TestStormAtTheDesk` failed on 4 of 2,000 new seeds.

**Cost.** Such a voter gets her final answer later.

**Tests.** `voter.TestNoHeldBallotMakesAWalletDropAnother`.
