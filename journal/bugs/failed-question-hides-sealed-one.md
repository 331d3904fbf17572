# A town that failed in one question was left out of the archive in the others

**Found by** a check of `audit` and `archive` on real processes, which a model ran.

**How it showed.** A town sealed one question, lost two machines, and was recorded as failed in another that stood first in the plan. Its last replica served the counted ballots, but `archive` copied none, and `audit` exited with 3. An archive that already had them was called "not whole".

**Cause.** So as to wait for a dead office only once, the first "unreachable" stood for all its later seals. But a minority's "not sealed" is that too, and so is the answer for a file that a resumed archive lacks.

**Fix.** Every seal is asked for. After one wait in vain the rest are asked once, side by side, and so is each that a recorded failure excuses.

**Test.** `audit.TestASealThatCannotBeHadHidesNoOther`.
