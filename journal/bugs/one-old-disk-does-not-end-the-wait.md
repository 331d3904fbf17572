# One old disk did not end the wait

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town and its parent lost their disks. One of the town's was found, with the whole log, and the town still waited. In a federation of two no order could help.

**Cause.** Two empty disks counted as a lost majority, whatever the third had.

**Fix.** If all replicas and keepers have answered, only one keeper office is empty, and an old disk has all that any keeper knows of, the office goes on. Any later entry would be in a second keeper office.

**Cost.** If the empty keeper was the last one, the office trusts the disk that it is given. That is *office-and-keeper-lost-together*.

**Tests.** `replica.TestOneOldDiskEndsTheWaitBesideAnEmptyKeeper`, and `TestOneOldDiskEndsNoWaitBesideTwoEmptyKeepers` for the limit.
