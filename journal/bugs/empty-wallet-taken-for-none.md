# An empty wallet was taken for none

**Found by** a model that tested `vote` with damaged files.

**How it showed.** With a wallet that was cut to nothing, as by a copy to a full disk, `vote` began a new one. It then said "not saved" of a ballot that may count, or that another device had voted.

**Cause.** The file's store gave the same answer for an empty file as for a missing one.

**Fix.** No save leaves an empty file, so one is refused like any other damage.

**Cost.** A script cannot make the wallet's file with `mktemp`.

**Test.** `native.TestAnEmptyFileIsADamagedWallet`.
