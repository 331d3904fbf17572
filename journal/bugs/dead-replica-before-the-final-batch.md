# A dead replica made a slow voter miss the final batch

**Found by** a model that ran storms with slow voters on real processes.

**How it showed.** Replica 0 had long been dead. Two voters on a round trip of 1.5 s began 0.4 s before last call, and were stranded. With replica 2 dead they were served.

**Cause.** The last run's entry waited as long as one dial takes. A voter dials the next replica only 0.75 s after each that is dead.

**Fix.** The entry waits that much longer for each replica that is down or does not answer, but not past the closing time for that (`line/hours.go`).

**Cost.** The final batch's receipts come up to 0.75 s later for each dead replica, whichever it is.

**Test.** `simulation.TestASlowVoterWhoTriesDeadReplicasFirstIsServed`.
