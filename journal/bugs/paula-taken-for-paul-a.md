# A clerk's list took Paula for Paul A.

**Found by** a model that had not written the code, on separate processes.

**How it showed.** A list with a relative's id passed the check of its name, so the wrong resident was cancelled.

**Cause.** Words of the poll book may be written together, as in ODOWD. An initial could be joined like that too.

**Fix.** A single letter joins another word only across an apostrophe.

**Cost.** A list that writes a name such as "Garcia y Lopez" without spaces is refused.

**Test.** `clerk.TestAnInitialMakesNoOtherName`.
