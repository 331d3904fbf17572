# One flipped bit barred the destruction of a replica's secrets

**Found by** a model that had not written the code, on real processes. No release had the bug.

**How it showed.** `secrets destroy` refused the last replica of an office, and said to start it beside its peers. Their secrets were destroyed already.

**Cause.** The comparison with the archive refused any damage to the log, though it needs only the entries whose effects are not saved.

**Fix.** It reads on behind damage, and refuses only if that can hide such an entry. It then also names a way that needs no peer to run: a majority's logs have every entry that has counted, so once those are compared the damaged one can be deleted.

**Cost.** None.

**Tests.** `vault.TestADamagedLogShowsNoArchiveToBeCurrent` now demands both outcomes, and failed without the fix. `disklog.TestSalvageSaysWhetherDamageCanHideALaterEntry` flips a bit in each byte.
