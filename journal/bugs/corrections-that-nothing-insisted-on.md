# Five ways past a correction's cancellations

**Found by** the models that wrote and checked corrections. They had been left as limits.

| How the dead and paper voters got letters | Fix | Test, which fails without it |
| --- | --- | --- |
| A question's id and text both changed, so `--replaces` was not demanded | `freeze` keeps each manifest. It refuses one that needs an unfinished vote's server, or follows a vote whose towns say that it is withdrawn | `TestACorrectionDoesNotPassForANewVote` |
| The question was open only by an extension | `freeze` asks the towns for their closing times | `correction.TestAQuestionThatIsOpenByAnExtensionIsPutAgainOnlyByItsCorrection` |
| `pollbook.csv.added` was lost, or an earlier vote's lay in its place | The import holds it against the admissions in the log. A repeated `admit` brings a row back | `correction.TestACorrectionNeedsItsOwnSupplement`, `TestACorrectionGivesTheDeadNoLetter` |
| `--newcomers` listed a cancelled resident who was typed again, without leading zeros or in capitals | Ids and names are also compared without those | `residents.TestACancelledResidentIsNeverTakenForANewOne` |

**Cost.** While an earlier vote can be open, which is until seven days after its close, `freeze` asks its towns. That takes up to 5 s for each 256 that are silent. A lost supplement stops the import until its row is back.

## What no program can tell

Each of these gives every command the same input as an honest case, which must pass.

| Case | The honest twin |
| --- | --- |
| A correction has other ids and words, and a later date or other servers, and the old replicas are stopped (*correction-passes-for-the-next-vote*) | The next vote, frozen early or without a network |
| Every `.served` file is lost, at the organiser and at all offices | A federation's first vote |
| `--newcomers` lists a cancelled resident under a wholly new id and name, or one whom another town has cancelled (*newcomer-has-another-letter*) | A true newcomer. No log has ids or names |
