# An outage that swallowed a run's receipts left no trace

**Found by** the random closes, with seeds from a model that had not written the code.

**How it showed.** In seed 910044 a proxy failed under a whole batch. The office closed on time, on 14 punctual voters.

**Cause.** The office hung up on a run's members as it sent their receipts, so it never learnt that those had not arrived.

**Fix.** It waits for their goodbyes, as it does for lodgers'.

**Tests.** Seed 910044 in `TestClosesThatOnceWentWrong`, which fails without the fix.

**Cost.** A member keeps its connection for one round trip more, and its door sends one more note. Its goodbye can now be lost too (*lost-goodbyes-pass-for-a-blackout*).
