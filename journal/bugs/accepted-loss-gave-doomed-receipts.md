# A town that had accepted a loss gave receipts that could never count

**Found by** a model that had not written the code, as *accepted-loss-stops-the-seal*.

**How it showed.** A town went on by `leave-out --accept-loss`, and its log lacked members of a batch that its recorders had. It served voters until its next batch was cut, which can be at the close. The recorders refused that batch, so the town could not seal, and the new receipts were lost with the old.

**Cause.** The town heard of the lost batch only when it showed one that overlaps it. That is nearly certain to come, since the pool keeps a floor of its oldest lodgements, and those are the first members of the lost batch.

**Fix.** After an accepted loss a town takes no voters until most recorders have named their last batches, and the log has each of those (`mixer/after_loss.go`). A batch also passes if the log has all its members and has not cut it yet, which is the usual end of a loss of a few seconds.
If too many recorders have another batch, the town says at once that it cannot count. While they are silent it says for whom it waits, and still closes on time. The first ballot after the loss shows that the check was passed, so later starts do not repeat it.

| Way | Verdict |
| --- | --- |
| Ask before the election, when dark keepers could still bring the entries back | Not built. A replica has applied nothing by then, and does not know its batches |
| Refuse the order while most recorders are dark | Not built. A town whose holders are gone for good could never start, and so `recover` could not count it. A recorder that is rebuilt has its records and no copy, and would pass |
| Ask after the election, and stop only once refused | Lost. The town would give receipts for as long as the recorders are dark |
| Ask after the election, and take no voters until then | Chosen |

**Tests.** `TestTownThatHasLostARecordedBatchGivesNoMoreReceipts` and `TestTownGoesOnAfterALossOnceItsRecordersBearItsLogOut` fail without the fix. `TestTownThatWaitsForItsRecordersStillClosesAndSeals` checks the way out.

**Cost.** An order no longer puts a town back into service while most of its recorders are dark. In a federation of three, that is while its parent is.

**What was still open,** and [has been fixed since](accepted-loss-stopped-the-seal.md). A town that has lost members of a recorded batch still cannot seal, so the ballots that it saved before the loss do not count. The marked test stays.
The recorders must refuse any second batch with those members, or the town could link them. So the town would have to give that batch's members up by a new kind of entry in its sealed log, which both recounts would have to learn. That was not tried.

**What a check found.** A model that had not written the fix showed doomed receipts once more (`keepers-borne-out-town-never-seals`). The recorders bear out a log that has all members of a batch which it has yet to cut again. If the close comes before a floor of further voters, the town cuts all who wait, and that overlaps the recorded batch. To stop such a town at once would end those receipts, but would also lose for certain the ballots that it has, which most towns would have saved. So it stays, as a marked test. The fix to try is to answer "held" until that batch is cut again, and to let the close cut just that batch.
