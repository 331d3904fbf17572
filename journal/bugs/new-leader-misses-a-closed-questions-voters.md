# A new leader missed the voters whom a closed question had served

**Found by** a model that had not written the code, on real processes.

**How it showed.** A leader failed within a second of one question's close. The next question closed 100 s late, with `cut-short`.

**Cause.** A leader names its waiting voters once a second. The next one expects those who have no ballot in an open question. Those who had been served since the last naming had none, once theirs was closed.

**Fix.** The names are renewed in the turn that proposes a close.

**Test.** `TestANewLeaderMissesNobodyWhomAClosedQuestionServed` failed before.

**Cost.** At most one more note to each replica, and one more pulse, for each close.
