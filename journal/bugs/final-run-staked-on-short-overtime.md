# A final run was given up with too little overtime left

**Found by** CI: `faults/stale-line-note` served 55 to 75%, and its floor is 60. A model read the history of one run.

**Cause.** The first question's final run had 89 answers 3 s before an outage. The leader held it for dropouts, and ran it again for three of them. The outage voided that rerun, and lasted nearly to the hard stop.
We had blamed the length of the outage, and the voters' way back from it.

**Fix.** A run is held or given up only while there is time for another even after a failover: about 10 s before the hard stop, where it was 5. The scenario served 81 to 97% in six runs.
With so short an overtime, a dropout has no second chance.

**Test.** `TestAnOfficeWithLittleOvertimeGivesUpNoFinalRun`.
