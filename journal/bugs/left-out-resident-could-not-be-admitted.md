# A resident whom another town has left out is refused

**Found by** a model that had not written the code. It was open in 0.10.0, as *left-out-resident-is-refused*, and [has been fixed](../one-resident.md).

**How it shows.** `admit --new` refuses her, since the list has her at another town. That has no letter to cancel, so a clerk must ask it, and delete a row of `elsewhere.csv`.

**Cause.** The guard against second letters takes a list for a roll.

**What failed.** `cancel --cause moved` at the old town gave a text for `--moved` if its poll book lacked the id. Another model then got a second ballot for a resident whom that town had left out because she had moved away. A mistyped id also barred a later newcomer. Both are worse than the refusal, so we undid it.

**What was kept.** `admit --new` refuses a resident whom a correction left out because another town has her on paper. That costs nothing.

**Tests.** `TestAResidentWithAnotherTownsPaperBallotIsNoNewcomer` fails without that. `TestAResidentWhomAnotherTownLeftOutIsAdmitted` is marked.
