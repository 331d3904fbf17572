# `secrets destroy` overlooked the vote that a correction replaced

**Found by** a model that had not written the code, by reading.

**How it showed.** A question closes, the rest of its vote is withdrawn, and a correction keeps the secrets. With the correction's archive they could be destroyed while that question had no total or no certificate, and it could then never get one.

**Cause.** Only one manifest's questions were looked at.

**Fix.** The command follows the row of corrections back. Each question that was not put again must be final in its own vote's archive, sealed as withdrawn, or abandoned.

**Cost.** After a correction the command needs `--replaced`.

**Test.** `vault.TestSecretsStayWhileAQuestionOfACorrectedVoteLacksItsTotal`. Without the check, five of its seven cases fail.
