# `secrets destroy` lost notices, and the chance of a certificate

**Found by** a model that had not written the code, on separate processes.

**How it showed.** An office destroyed its secrets although the archive lacked three notices that could have changed the outcome. That happened if the same voters had left notices in another question, or if the archive had no seal of the town. And a district without paper could destroy its own before it had certified, so its result was never binding.

**Cause.** Notices were compared by credential alone, and only in questions with an archived seal. The rule for certificates was older than the one that makes them necessary.

**Fix.** Notices are compared by credential and question, in each that is not abandoned. A district and its keepers wait for the certificate.

**What failed.** We first demanded a notice in each question that it names. One whose voter had voted in another then barred the command for good, as another model showed.

**Cost.** One more step for a vote without paper.

**Tests.** `TestEachNoticeInAReplicaMustBeInTheArchive`, which does not compile without the fix, and `TestSecretsStayWhileAnyCountCouldNeedThem`, which fails. Three tests now certify before they destroy.
