# One stale replica hid a cancellation or a recorded failure

**Found by** a check of the public tools on real processes, which a model ran on 0.7.0.

**How it showed.** `list paper` left out residents while two replicas restarted. Half the runs of `results` called a town sealed that its parent had recorded as failed. From a town's archive, `results` always did.

**Cause.** A replica that is cut off goes on serving what it had. The client returned its "not found" as the most telling error, and its empty slots as the first valid answer. Results looked for a failure in slots alone, and passed over any error.

**Fix.** In `api/remote`, "not found" and "not sealed" need a majority, and slots are believed if the parent's seal bears them out, or else from a majority. Results also read the seals above, say which office above could not be read, and then give no record to sign. The audit asks every replica for what no seal covers (`signed`, `conflicts`, `verdicts`, `held`), takes the fullest, waits for one that is busy, and notes one that is silent. That costs up to three more small requests for each list.

**Test.** `remote.TestOneReplicaCannotSayThatNothingIsThere`, `TestAStaleReplicaHidesNoFailure`, `results.TestAnArchiveOfAPartShowsTheFailureAboveIt`, `TestARecordIsIncompleteWhileAnOfficeAboveMayHideAFailure`, `audit.TestAStaleReplicaHidesNoLateSeal`, `TestTheOneReplicaWithAProofIsAskedAgainIfItIsBusy`.

Our first fix took slots from one replica if all were full, since each filling is signed. A second check, which a model ran, put a declaration that had lost to the seal into its slot, and results called a counted town failed: that a filling came first is signed by nobody but the parent. `results.TestADeclarationThatLostToTheSealIsNotBelieved`.
