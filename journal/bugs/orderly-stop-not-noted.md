# An office that was stopped while it wrote counted as crashed

**Found by** a model that tried the operator's tools on real processes.

**How it showed.** All replicas of a busy office exited with 0 on SIGTERM. With one witness office off, they did not start again.

**Cause.** The server lets a write end before it closes the replica, but no turn hears of that. The replica took the write for unfinished, and left no record of its stop.

**Fix.** The write itself notes where it has ended.

**Test.** `replica.TestOfficeThatWasStoppedWhileItWroteHasRestedToo`.
