# A record of 0.7.0 beside a symbolic link was not read

**Found by** a model that tried to break [the rule that a roll serves one manifest](corrections-past-the-record.md), on real processes. The organiser's key and the rolls were links. After the upgrade, `freeze` and `init` took rolls that 0.7.0 refused, and a dead resident's letter voted.

**Cause.** To give a file and its links one record, we had moved `.served` beside the link's target. 0.7.0 wrote it beside the link. No release had this bug.

**Fix.** Both are read, and either refuses. New lines go beside the target.

**Test.** `setup.TestARecordOfRelease7BesideALinkStillRefuses`.
