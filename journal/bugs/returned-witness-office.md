# A witness office that came back is not counted

**Found by** a model that switched offices off in turn, on real processes. **Open.**

**How it shows.** Of four offices, town A lacks a replica. C is off for 8 s, so A leaves it out. Then B goes for good, and C comes back. A has two whole witness offices and saves nothing. The top office, which has C and what is left of A, stalls too. The status names only B.

**Cause.** Nothing counts on an office that is left out, and the entry that takes it back must itself count without it. Since [a note may need two offices](witness-office-restored-too.md), that takes both others.

**Why C cannot simply be counted.** A restart on the old list asks only B and the top office. A note that only C and the top office hold then rests on one office, and is lost if that one is restored: the bug that the rule ended.

**Not yet tried.** To leave out no office of three unless every replica agrees, which would make more restarts wait. Or to let the entry that takes an office back count on one office, which needs a proof in the model.

**Test.** `replica.TestWitnessOfficeThatComesBackStandsInForAnother`, which is expected to fail.
