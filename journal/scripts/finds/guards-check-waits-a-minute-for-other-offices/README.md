# `check-choice` waits a minute for offices that it does not need (rank 3, new in 3fb72303)

**Promise.** journal/bugs/check-passed-a-failed-town.md, Cost: "A silent replica costs it 10 s, once". The answer stays right. 0.11.0 takes 0.1 s.

**Cause.** After the *planned* close, also while an extension keeps the town open, `voter.Check` calls `failures` before it shows anything. That tries each silent replica above the town in turn, 10 s each, with no bound on the whole. Two silent offices cost 60 s. The page's check shares the code (not run). The offices above are busiest just then, when towns have yet to seal.

**Fix.** One short deadline for `failures`, and none of it while the town's briefing says that it is open.

CONTROL=1 leaves out the cut between the voter and the offices above.
