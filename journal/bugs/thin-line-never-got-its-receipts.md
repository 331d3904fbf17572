# Long receipts never got through a thin line

**Found by** a model that had not written the code, on real processes, with a voter's line limited to 32 kbit/s.

**How it showed.** With 16 questions, or 12 on the page, a voter's ballots counted, but she left one door after another as silent and never got a receipt or a check code. With 12 questions, `check-choice` said every time that a healthy office was unreachable.

**Cause.** A run's receipts are one frame, with 32 bytes for each ballot of the batch, and nothing shows of a frame until all of it has come. That took 13 s, and a voter waited 3 to 10 s. A check had one fixed deadline, which allowed only for the keys.

**Fix.** A voter who awaits the end of a run, and has left a silent door, gives the next one the time that the largest receipts need on the thinnest line, once for each door that may still be sending. A check allows that time for all replicas, once a replica has answered its enquiry.

**What failed on the way.** The check still failed, now with "unexpected EOF". The replica hung up 2 s after it had queued its answer, and so dropped what the kernel had not yet taken. It now waits for the device to hang up.

**Tests.** `voter.TestLongReceiptsGetThroughAThinLine`, `voter.TestACheckHasTimeForLongReceiptsFromEveryReplica` and `referendum.TestASecondDeviceShowsWhatTheFirstHasCast` each fail without their part. Both scripts pass, with the command. The page was not run.

**Cost.** In a vote whose largest receipts need over 8 s, a voter whose second door of a visit falls silent during a run waits that much longer, which is up to half a minute with 16 questions. She may miss a rerun just before the close. A check waits as much longer for a replica that answers its enquiry and then stalls.
