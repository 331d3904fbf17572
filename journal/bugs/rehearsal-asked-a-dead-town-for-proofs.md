# A rehearsal asked a dead town for its proofs

**Found by** CI, where `checks/declare` failed and a whole submission was refused. Eight runs side by side then failed seven times.

**How it showed.** Both totals came, but the run went on until its deadline, and said that the proofs of F were not all fetched and that no time was left for the audit.

**Cause.** The scenario cuts the province P3 from its region until 22 s, declares it failed at 20 s, and kills its town F for good at 22 s. In 0.11.0, F could not learn in time that the embargo was over. It died unsealed, and no total counted it. A town now learns that by other routes too, so F usually seals at 20 s, and the first total rightly counts it. The rehearsal's auditors then waited for proofs from an office that had no running replica. Whether F sealed in time was a race, which it had lost in the last run before the submission.

So the system was right, and the rehearsal demanded something that no release can do. The brief allows a wait during a failure.

**Fix.** Once the totals are in and the voters have stopped, the rehearsal starts each dead office that a total counts, from its disks. It then demands that office's proofs and audit like any other's. The scenario, its seed and its expected figures are unchanged. Excusing the dead town would have been shorter, but then nothing would have checked its ballots.

**What failed on the way.** The first form ended the faults that were in force. When the kill was the scenario's last event, it could strike just after that, and the test caught it.

**Test.** `rehearsal.TestATownThatDiedAfterItsSealIsAudited`, which fails without the fix. With the first form `checks/declare` passed four runs of four, in three of which F was counted.
