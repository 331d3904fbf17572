# One backup of 0.7.0 said that it served its seals, and served none

**Found by** a check of backups across an upgrade, on real processes, which a model ran.

**How it showed.** One sealed directory of 0.7.0 was started beside two replacements. It said "serving only its seals", for which the guide said to do nothing, and answered "not sealed yet" for good.

**Cause.** A seal needs a majority's signatures. [This release keeps them](one-backup-cannot-serve.md) in `proofs`, but 0.7.0 did not, and empty peers give none.

**Fix.** Only in the guide, which now says to `vouch` for that replica. The peers then copy its log and sign, as we saw on real processes. The replica's own words still mislead, and there is no test.
