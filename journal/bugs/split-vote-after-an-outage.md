# A split vote after an outage left an office without a leader for two seconds

**Found by** CI: `faults/stale-line-note` served 53.9%, and its floor is 60. A model ran it 32 times more, and one run missed the floor.

**How it showed.** The scenario's faults wait for a leader. In both bad runs the town had none for 1.7 to 2 s after a cut had healed, where it usually has one in 0.4 s. The next two faults came that much later, and the second ended a second before a question's hard stop.

**Cause.** The wait after a failed election doubles with each campaign, for the sake of slow links. Campaigns that nobody heard counted too, so after a cut of 4 s it was at its longest. Their requests then came all at once.
Two followers stood together, and the old leader, whose log was longer, refused both. All waited 1.5 s or more. With only that cut, on real processes, 2 of 12 recoveries took 1.7 s.

**Fix.** A candidate whom a majority has [promptly](refused-candidate-unseats-the-winner.md) refused knows that its links work, and starts its count anew. The longest of 14 such recoveries then took 0.6 s.
The scenario served 69 to 93% in 28 runs.

**What is left.** Its faults still come when the town has a leader, so any other slow election would fail it too.

**Wrong guess.** We suspected the latest two changes to the final batch, and ran the scenario without each. What set the bad runs apart was the time of their faults.

**Test.** `TestASplitVoteAfterAnOutageIsSoonRepeated`.
