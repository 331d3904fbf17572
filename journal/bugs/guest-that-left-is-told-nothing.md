# Nobody said that a guest must name its host again

**Found by** a model that had not written the code, with random returns on separate processes.

**How it showed.** A guest left a host that had published their joint count. `certify` refused, and no message named the way out.

**Cause.** The refusal named only the host, whose return no longer counted.

**Fix.** It also names the guest, and says that it must name that host again if its ballots are in the count.

**Cost.** None.

**Test.** `record.TestAGuestThatHasLeftIsToldToNameItsHostAgain`, which fails without the fix.
