# A town with all its disks never started once its last keeper was rebuilt

**Found by** a model that had not written the code, on real processes.

**How it showed.** One of two keepers was left out for good, and the other was rebuilt while the town had no power. No order started the town.

**Cause.** Keepers with lost copies were accepted only if every keeper office answered, even one that was gone.

**Fix.** An order for the keeper that is gone excuses it there too. The log's list does not, since an old disk cannot know that the keeper was taken back.

**Cost.** The officials must repeat the order.

**Tests.** `replica.TestOrderStartsASoundOfficeWhoseLastKeeperIsEmpty`, `TestOldListExcusesNoKeeperBesideAnEmptyOne`.
