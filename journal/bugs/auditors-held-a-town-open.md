# Auditors held a town open until its hard stop

**Found by** a model that had not written the code, on real processes.

**How it showed.** 24 people audited a town's closed question again and again, over uplinks of 20 Mbit/s. The total of its other question came 35 s late, after the hard stop, and called 149,672 voters uncounted. The gates had dropped over 600 dials.

**Cause.** Downloads of the roll made a queue on each link. A gate drops dials behind a queue, whatever its cause, and each drop counts as a voter who was kept out. Nothing slowed a download.

**Fix.** Readers give way first. All downloads of a server share one budget, the same as a [refill's](../refills.md). The gate and the leader hear of a queue only if downloads do not explain it, or if it is still there 5 s after they have stood back. Pacing alone would not do: a budget that grows finds the link's limit by making a short queue, and each of those would drop a dial.

With the same auditors, no dial was dropped, nine voters in ten were served within 1 s, and the total came 1 s after the closing time, with no mark. 59 audits ended, and all passed. That is one run.

**Cost.** Behind a lasting queue a download gets as little as 1 KiB every 2 s. If voters fill a link while downloads are under way, the gate acts up to about 7 s later. A server knows only of its own downloads, and not of those of other replicas on its machine.

**Test.** `public.TestDownloadsGiveWayToAQueueBeforeVotersDo`.
