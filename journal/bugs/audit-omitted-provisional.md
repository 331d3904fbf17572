# The audit did not call an uncertified result provisional

**Found by** a model that had not written the code, on real processes.

**How it showed.** Residents were registered for paper, and no town had made a return. `results` said "provisional", and the audit only "CARRIED".

**Cause.** Both recounts said the word only once a return counted.

**Fix.** They also say it if the seal expects paper.

**Cost.** None that is known.

**Test.** `referendum.TestTheAuditCallsAResultProvisionalBeforeItsFirstReturn`.
