# A replica fetched the same piece of a log again and again

**Found by** a model that limited a starting replica's link to 4 Mbit/s.

**How it showed.** After 99 s it had received 47 MB of a log of 7 MB, and kept nothing.

**Cause.** A fetch was repeated after 250 ms and given up after 750 ms, although bytes were arriving. Each repeat queued 4 MiB more.

**Fix.** No timeout repeats a fetch. The replica polls, and the small reply travels behind the piece, so a reply that comes first shows a loss. A source is given up only when it falls silent altogether.

**Test.** `replica.TestCopyOverASlowLinkSendsEachEntryOnce`.
