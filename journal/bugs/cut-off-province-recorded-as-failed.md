# A province that was only cut off from its parent was recorded as failed

**Found by** a model that had not written the code, on real processes.

**How it showed.** A province waited for a town in its overtime, and was cut off from the office above. `declare-failed` exited with 0, and 26 to 20 became 0 to 20.

**Cause.** Only holders passed on the question whether an office is at work, and a province has none.

**Fix.** Its keepers do, which include a town's holders.

**Test.** `TestItsKeepersSpeakForAProvinceThatIsCutOffFromItsParent` fails without it.

**Cost.** Such a province can be recorded as failed only at the hard stop. One that is dead can still be recorded while its towns are open, since no total could have their ballots without it.
