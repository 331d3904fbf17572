# Getting a pool's batches mixed

**The problem.** A lodged ballot has its receipt long before anybody can count it. So the way from a cut batch to its transcript must never jam: not after a failover, and not with a dead or lying holder. It must also keep up with a city, without swamping the village that holds its keys.
[keys.md](../docs/keys.md#mixing) has the steps. This entry has the choices.

## How it was measured

In the simulator, with seed 1 and 10 ms each way between any two replicas. An office has a backlog of 100 batches of 24, and the time runs from its first question to the last transcript. In the second case one whole holder records at once, and never mixes.
Cryptography takes next to no simulated time, so these figures show round trips and not processors. Nothing here was timed on real machines.

| Design | All honest | One holder never mixes |
| --- | --- | --- |
| One batch at a time | 18.7 s | 20.6 s |
| Eight at a time, always asking the first replica that is alive | 3.2 s | 11.4 s |
| **Eight at a time, asking the replica that owes the fewest mixes** | 3.2 s | 4.8 s |
| The same with 32 at a time | 1.6 s | 3.2 s |

Eight make 31 batches a second, or 3,100 lodgements in each lane with batches of 100. At the prototype's 0.58 ms for each, that would keep nearly two of the leader's cores busy. With 32 the office sent 1.6 times the bytes, since more questions were repeated.

## The choices

**The mixer stores nothing.** Records could have gone into the office's log, so that a new leader need not ask again. But a holder signs an identical batch again, and a mix always gives the same bytes, so asking again costs two round trips and needs no entry.

**A short question comes first.** A batch of 24 with its roll proof took 10 KB. Sent to all nine replicas it would be 90 KB, against 22 KB for the deposits. The office asks all nine with the id alone, and shows the batch to the first of each holder that lacks it, which makes 30 KB.
That costs a round trip. In return nothing long goes to a replica that has not just answered, so a dead holder costs no timeout, and an outage of days costs a few kilobytes a second at most.

**Second mixes do not wait for each other.** A batch must leave shut any envelope that an earlier one has opened, which suggests a chain. But only cheats make such copies. Each batch is mixed against what the log has so far, and redone if that turns out wrong. The wrong transcript reaches only the office's own replicas, which have the key anyway.
The later transcripts must then be proposed again, since the log has ignored them as out of turn. Without that, `TestACopiedEnvelopeIsOpenedOnceAndHoldsUpNoBatch` never seals.

**Followers pass on the holder's mix, and not the transcript.** The leader then has one way in for holders, followers and `recover`, and checks all alike.

**The office's lodging key comes from its shared secret.** A random key in an erasable file would make old logs useless to a thief. But losing that file would break every receipt of a village, and it needs its own replication. So the key is backed up with the other secrets, and destroyed with them.

**An overlap stops the office.** If too few holders are left that could record the next batch, no later receipt can be kept, so the office gives none. One holder of three cannot cause that. The office finds out only at its next cut, so it may have given up to a batch and a floor of receipts by then. An order to give up the batch was not built, since it would break receipts.

**`recover` takes batches strictly in order.** The first version fetched eight side by side, and compared each with those that it had. An office could then withhold the first batch from a second run of the command, and have an overlapping one mixed. It now stops at the first batch that it cannot get.
With no holder in reach, a lying office can still list other batches than those that it had mixed before. Nothing is left that could show it.

## What failed

- The first run recorded nothing, because the holder's new backlog was never told who leads.
- Holders passed their records to each other in the simulator, but real replicas [did not allow all of those links](bugs/extended-town-cut-off.md).

## Not done

- A holder offers a record to the others once. One that is away at that moment never gets it.
- The leader verifies its own transcript again when it is in the log, and the effect repeats the transcript on disk.
