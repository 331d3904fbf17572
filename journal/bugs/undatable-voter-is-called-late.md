# A voter whom no door could date was called a latecomer

**Found by** a model that had not written the code, on separate processes.

**How it showed.** With a delay of 2.6 s and a last call of 2 s, three punctual voters were refused as closed. They left no notice.

**Cause.** A door limits the benefit of a delay, and the leader took the limited date for a fact.

**Fix.** The door also says how much earlier the voter may have begun. If that is by last call, she is refused as unheard, and leaves a notice.

**Tests.** `TestAVoterWhomNoDoorCanDateLeavesANotice`, which fails without the fix.

**Cost.** Eight bytes for each join between servers. A latecomer whose five joins are all that slow leaves a notice too.
