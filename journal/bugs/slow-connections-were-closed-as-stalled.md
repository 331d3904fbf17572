# Connections that were still getting through were closed as stalled

**Found by** a model that had not written the code, when the script of [an older bug](thin-line-never-gets-long-keys.md) failed again.

**How it showed.** A voter on 32 kbit/s lost her connection in the midst of 79 kB of keys, again and again. She voted after 52 s in one run, and not within 140 s in three. Release 0.11.0 lost connections in the same way. Behind a queue of 2 s, a link between replicas broke with the same time-out.

**Cause.** A write had 10 s for 16 KiB. But the kernel takes more only once a third of its buffer has left, and three replicas that share her line each get under 1.6 kB a second.

**Fix.** A write that meets its deadline goes on if the other end has acknowledged 1 KiB meanwhile. That holds for voters and for links (`Wire.awaitRoom`). The script then took 31 s, in three runs of three.

**What failed on the way.** We first blamed the voter's paced dials, and then the door's new watch for stopped packets. Without that watch the script failed too.

**Cost.** A client that reads slowly on purpose keeps its connection for longer. What may wait for it is bounded as before.

**Test.** `transport.TestAWriteOutlastsItsDeadlineOnlyWhileTheOtherEndTakesBytes`.
