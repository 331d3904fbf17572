# A storm with a fixed seed ran in two ways

**Found by** a model that had not written the code, which compared the digests of repeated runs.

**Cause.** A voter can have two stays at a leader. `Line.expected` went through them in the order of a map, and the last one decided whether her goodbye was missing.

**Fix.** It is missing if any stay lacks it. That costs nothing.

**Test.** `TestTheOrderOfAVotersStaysDecidesNothing`, which failed in three of three runs without the fix.
