# The upgrade notes let an old vote be ended for good

**Found by** a check that followed the changelog on real processes, which a model ran on the unreleased 0.8.0.

**How it showed.** The notes said that disks open "also in mid-vote". Under a manifest of 0.6.0 nobody could vote afterwards. The monitor advised going back to 0.6.0, which could no longer open the disks.

**Cause.** Only the notes of 0.7.0 said that such a vote takes no voters. The advice was older than the new records in the log.

**Fix.** The notes say both things first, and the monitor advises what works. The behaviour stays: a mid-vote disk of an old release is promised to open, close and be counted, so `serve` cannot refuse it, and closing safely needs the new records.

**Test.** None, as only words changed. `internal/lab/compat` holds that such a vote closes and is counted.
