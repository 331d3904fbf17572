# A decisive small count can show a former guest's

**Found by** a model that had not written the code, by reading. **It is open.**

**How it shows.** Two small towns publish a joint count, and both take it back as unopened. The outcome depends on one's ballots, so they are counted alone. The other's follow by subtraction.

**Cause.** A count below the floor skips the check for subtraction.

**What failed.** Refusing such a count if it brings an earlier one down to a few ballots. In seed 69 of the book's random test, the true count could then never be certified. Repeating the joint count is no way out if it was taken back because its guest was misnamed, and the book cannot tell those two cases apart.

**Cost.** None, since nothing has changed.

**Test.** `record.TestADecisiveCountShowsNoFormerGuest`, which is marked.
