# A town that its recorders have borne out gives receipts, and never seals

**Promise.** Every saved ballot appears in the sealed log. CHANGELOG: "A town that has accepted a loss takes votes only once most of its recorders have said that it can still seal." recovery.md: "The town still closes, and keeps what it has saved". The known issue `accepted-loss-stops-the-seal` covers only a log that *lacks members* of a recorded batch. This log has them all.

**Steps.** Batch 20, floor 20. 25 lodge. Keeper C goes off, and 15 more lodge, so the first 20 are cut and recorded at B and LV. A is rebuilt from C alone by `leave-out --accept-loss`, with 25 lodgements. B and LV return, and A says `ok`. Five new voters get receipts. At the close A says that it "cannot count the rest". There is no seal and no total, so all 30 receipts are lost. In the control 15 voters come, and the total is 25 to 15.

**Cause.** `Box.SettledBatches` (acc40c3f) passes the next batch once the log has its members, but nothing makes the town cut just that batch. `lodging.NextCut` does so only at batch + floor. If the close comes first it cuts ALL that wait (30), which overlaps the recorded 20. So any town is doomed that closes with more than a batch and fewer than batch + floor uncut, also if it waited for its recorders and took nobody. `TestTownThatWaitsForItsRecordersStillClosesAndSeals` keeps exactly `poolBatch`, the one number that works; the other test adds a whole floor.

**Ways out.** Pass only batches that are cut (no new doomed receipts, but a town that could have recovered stops). Or keep going, and answer "held" until the batch is cut again. At least correct the changelog, recovery.md and the known issue.

**0.11.0** has no `--accept-loss`; its kin is `record/lost-entry-fails-the-whole-town`.
