# A town that was serving voters was recorded as failed

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A town was making up for a power cut. The officials' machine reached only one of its replicas, and `declare-failed` went through, so 32 to 20 became 0 to 20. The same happened if the command was started just before the closing time.

**Cause.** Only the command looked for an overtime, once, from where it ran.

**Fix.** Until the hard stop the parent asks the office itself, before it asks any holder. One replica's word that the office is at work refuses the declaration, and is passed to the parent's other replicas.

**Not taken.** Recording no failure before the hard stop. Every dead town would hold the totals up for the whole overtime.

**Cost.** In the overtime, a declaration waits up to 5 s for an office that is silent, and about half a second for one whose ports are closed. A lying replica can put it off until the hard stop.

**What remains.** An office that neither its parent nor the officials can hear for 5 s can be recorded as failed in its overtime. A parent's lying leader can skip the question, if two officials have signed.

**Test.** `simulation.TestAnOfficeInItsOvertimeIsNotRecordedAsFailed`.
