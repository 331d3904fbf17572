# The secrets of a void vote could be destroyed before its correction

**Found by** a model that had not written the code, on real processes.

**How it showed.** A town withdrew while its line was down, and was recorded as failed. Its return then [voided the vote](late-withdrawal-was-certified.md). With that archive all five offices destroyed the secrets that a correction needs, and `freeze --follows` called the question finished.

**Cause.** Both commands looked for a withdrawal only in the total's seal. `secrets destroy` also asks for no certificate of a void vote, so it passed as soon as the decision knew of the return.

**Fix.** Both ask `audit.WasWithdrawn`, which also reads the district's returns and the late seals of failed towns. With running offices, `freeze --follows` also hears what the offices above a town have logged.

**Cost.** `freeze --follows` asks every office for its status, and not only the towns. It can wait 5 s more for a failed town.

**Tests.** `vault.TestSecretsStayForACorrectionAfterAWithdrawalThatBecameKnownLate` and `correction.TestAWithdrawalThatBecameKnownAfterTheTotalLeavesItsQuestionUnfinished`.
