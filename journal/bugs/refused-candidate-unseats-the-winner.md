# A refused candidate unseated winner after winner

**Found by** a model that read the fix for [split votes](split-vote-after-an-outage.md), and tried it on real processes. That fix caused it.

**How it showed.** With five replicas 0.3 to 0.5 s apart, and witnesses 1 s away, 16 of 83 recoveries from a cut took over 7.5 s, and one took 22 s. Before that fix 1 of 91 took so long.

**Cause.** A majority's no often means that a rival has won, and is waiting for its witnesses. The loser stood again before that one led. It also began its count anew each time, so its waits never grew.

**Fix.** The count begins anew only if the refusal came within 125 ms, and only once until there is a leader. Over slow links an election is as it was.

**What failed.** Doing it only once was not enough: the simulation's longest recovery went from 56 s to 32, where it had been 8.

**What is left.** A winner's supporters still grant a rival's pre-vote while it waits, which can cost a term or two over such links.

**Test.** `TestRefusedCandidatesLetAWinnerReachFarWitnesses`.
