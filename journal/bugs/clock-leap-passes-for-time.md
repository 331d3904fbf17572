# One replica's leap of time lifted an embargo, and stopped a town

**Found by** a model that had not written the code, on separate processes.

**How it showed.** The time source of a leader leapt by an hour. One that was under the embargo published its count while another town took ballots. One that was taking orders for paper saved no ballot afterwards.

**Cause.** Until it hears its peers again, a replica went on from the last agreed time by its steady clock, leap and all. It saw the hard stop, or proposed that the paper polls had closed, which no follower would take.

**Fix.** The time by which anything falls due leaves out every gap since it was last agreed, so it can be slow but never fast. An order waits until the time is sure.

**What failed.** We also had a door date nobody after a gap, which ended the misdated tickets of [an older entry](leapt-leader-says-closed.md). But a door that woke from a pause then lost the joins that had waited for it, and random close 598 left eleven punctual voters unserved. A late ticket before the closing time turns nobody away, so doors take a gap for a pause.

**Cost.** After a pause, an order is answered one round trip later.

**Tests.** `TestALeapOfOneTimeSourceLiftsNoEmbargo` and `TestAnOrderJustAfterALeapStopsNoOffice` failed before. Both scripts now pass.
