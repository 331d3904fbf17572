# A stalled log, disk or client held a replica up without end

**Found by** models that read 0.7.0. None was shown on separate processes.

| Cause | Fix | Test |
| --- | --- | --- |
| Lines were logged inside turns, so a reader of the log that stalled stopped the replica | A spool of 4,096 lines, beyond which they are dropped and counted. A crash can now lose the last lines | `TestAStalledReaderHoldsNobodyUpAndLearnsWhatItMissed` |
| A replica that was stopping waited for a write that hung, with its port closed | It exits with 1 after 10 s, which is as safe as a crash | `TestAReplicaStopsThoughAWriteHangs` |
| A handshake had a deadline only for reading, so a client that read nothing could stay | The deadline covers writes | `TestAClientThatReadsNothingHasNoMoreTimeForItsHandshake` |
| The sample unit waited for ever for a time server | `deploy/time-wait.conf` ends that after three minutes | None: it was not run under systemd |
