# Many audits at once crowd a thin line

Rank 3, new since 0.11.0: a delay, and no loss. docs/keys.md says that one audit is enough.

A town has 300 ballots in each of twelve questions, and its replicas share 256 kbit/s. At 1 kB a ballot the logs need about two minutes. The last seal came after 362 and 511 s, and in a third run four were missing after 330 s. 0.11.0, which sends no log, took 21 s. With four questions it was 55 s, against 10 s. The totals that came were right. The numbers are from a longer form of the script.

The cause is not certain. Each question picks its auditor by itself, so long messages went to eight replicas at once, links timed out, and followers sent pieces too. `failed-attempt.patch` renews the auditors' time whenever a question is counted. It gave 308 and 472 s, which is no clear gain. One audit at a time while the line is busy has not been tried.
