# The ninth moved ballot had no receipt

**Found** when receipts were first made to cover moved ballots ([protocol-review.md](../protocol-review.md)), and listed as a limit. A test asserted it.

**How it showed.** A leader holds a mixed run back, and nine voters cast nine of its ballots in earlier runs. Each counts once. The run's bundle covered eight, so one voter had no receipt, and its complaint showed whose that ballot was.

**Cause.** The bound of eight, which kept receipts short.

**Fix.** A bundle covers every repeat. A batch has at most 200 in a lane, and each costs the cheats a credential.

**Cost.** Nothing without cheats. With them, 36 bytes in each receipt and one more fetch for each earlier run. The limits follow the worst case: 512 KiB for a frame to a voter, and 16 MiB for a wallet or a file of receipts.
A browser's storage may not hold that worst case, which takes thousands of moved ballots of one batch.

**Tests.** `ballotbox.TestABundleCoversEveryRepeat` moves a whole batch, and fails with the bound. `voter.TestTheLongestReceiptsFitTheirFiles` holds the limits.
