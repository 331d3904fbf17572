# A mark excused any failure beside the one that it named

**Found by** a model that had not written the code, by adding a panic to a marked test.

**Cause.** `known.Bug` looked for its pattern anywhere in the output.

**Fix.** Every message must match, and a panic is never excused.

**Cost.** None that is known.

**Test.** `known.TestNothingIsExcusedBesideTheExpectedFailure`.
