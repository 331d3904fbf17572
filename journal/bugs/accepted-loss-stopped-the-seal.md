# A town that had accepted a loss could not seal

**Found by** two models that had not written the code, as *accepted-loss-stops-the-seal* and `keepers-borne-out-town-never-seals`. [The first fix](accepted-loss-gave-doomed-receipts.md) only stopped such a town early.

**How it showed.** A town went on by `leave-out --accept-loss`, and its recorders had a batch that its log had not cut. If members were missing, it could never seal. If none were, it gave new receipts, and still could not seal unless a floor lodged behind that batch. It had to be recorded as failed, which dropped all its ballots.

**Cause.** The log alone decides the cuts, and it did not know of that batch. So it cut another with some of the same members, which the recorders must refuse.

**Fix.** The log learns of the batch. The leader fetches it from a recorder and logs it, and the office's own old signatures prove it (`ballotbox/loss.go`). The box cuts it again if it has all the members, and otherwise gives it up. What is left is held until it has a floor, as at the opening. The town shows its recorders no batch before they agree, and a cut that the close has made meanwhile is taken back.

The recorders' rule is untouched, so no two overlapping batches are mixed. Nor does the town get a second sum: if the lost entries reached a recorded closing, it still seals only that very log.

| Way | Verdict |
| --- | --- |
| Drop all uncut lodgements at the loss, without asking anybody | Not built. Most accepted losses lose nothing, and members that the log lacks could lodge again and stop the seal |
| Have recorders forget the batch, so that its members can vote again | Not built. The batch may have been mixed, and a client repeats the same deposit. The two mixes would link that voter |
| A new entry in the sealed log for a batch that is given up | Not needed. The batches that are left are those of a smaller pool, so both recounts only excuse a recorded batch where the seal shows a loss |
| Count those who stay held as dropped below the floor | Not built. Seals allow that only where nothing counts. They are listed as not served, beside the mark of the loss |
| Log the lost batch, and hold the rest | Chosen |

**Tests.** `TestATownThatHasLostEntriesSealsAllThatItCanMix` has eight cases, and follows each later receipt into the audited total. `TestAMemberOfABatchThatWasGivenUpCannotStopTheSeal` has all the lost voters come again. The second and seven of the cases fail without the fix. `ballotbox/loss_test.go` has what a lying leader can try.
`TestATownTakesNoBallotWhileAClosedQuestionAwaitsItsLostBatch` failed with the first version, in which a ballot in an open question ended the doubt of a closed one.

**A second bug** showed once those tests made sure that the town had closed. A town that waited for its recorders never did, not even at its hard stop, so `recover` could not have counted it. Its leader dropped all notes of its doors, and a close needs their reports. It now drops only joins and answers. The doors also report that wait as trouble, so the town makes the time up, or its seal says that it could not count those whom it kept out.

**Cost.** The members of a batch that is given up lose their online vote in that question, even those whose lodgements the town still had, and are told that they have voted. Fewer than a floor of old receipts can turn into held ballots. A lying majority of a town can now leave out a recorded batch without failing the audit, but only under a seal that says it has lost ballots, and each of those receipts still proves it.

**On real processes** `keepers-borne-out-town-never-seals` now ends with a seal, and with no receipt that does not count. It still exits with 1, since it demands all 25 old ballots and gets 20. The other five stand behind a batch that may have been mixed, and only five more come. They can be mixed neither with that batch nor below the floor.

**Still open.** A town that does not know of its loss gets no order, and so logs no such batch (*unnoticed-loss-stops-the-seal*). By the time that it is refused, new voters with receipts stand in the overlapping batch, and later batches may be recorded at their positions. Each start that needed a reading would have to wait for its recorders too, which would stop both towns of a federation of three while their parent recovers. Manifests 5 and 6 have no mark for the seal, and stay as they were.
A batch that only a dark minority of the recorders has is not logged either. If that minority later offers it to the others first, the town stops as before.
