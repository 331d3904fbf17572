# A decisive small count can show a former guest's

**Found by** a model that had not written the code, by reading.

**How it shows.** Two small towns publish a joint count, and both take it back as unopened. The outcome depends on one's ballots, so they are counted alone. The other's follow by subtraction.

**Cause.** A count below the floor skips the check for subtraction.

**What failed.** Refusing such a count if it brings an earlier one down to a few ballots. In seed 69 of the book's random test, the true count could then never be certified. Repeating the joint count is no way out if it was taken back because its guest was misnamed, and the book cannot tell those two cases apart.

**Fix.** That refusal stands, and both cases have a way out. Ballots that were counted together are counted together again, even below the floor and after they were returned as unopened. A misnamed guest is free once the host repeats its figures with the true one. The random test's officials now do the first, and it requires that no small count has ever been in a joint one.

**What failed next.** A check in the district's book alone. In the same seed the joint count had not reached the district. It is now part of the check for subtraction, which the command also makes on every book that it can read.

**Cost.** Those towns file once more.

**Tests.** `record.TestADecisiveCountShowsNoFormerGuest` and `TestRandomCountsAgreeWithAPlainModel`. Both fail without the fix.
