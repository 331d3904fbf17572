# `secrets destroy` took an old archive of a corrected vote

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A question's count stood when the rest of its vote was withdrawn. The district destroyed its secrets with an archive from before the recount, so the only record left certified the opposite.

**Cause.** Only the correction's archive was held against the replicas.

**Fix.** Each `--replaced` archive is held against that vote's directories, for the questions whose counts stand.

**Cost.** The old logs are read once.

**Test.** `TestSecretsStayWhileACorrectedVotesArchiveLacksARecount`, which fails without the fix.
