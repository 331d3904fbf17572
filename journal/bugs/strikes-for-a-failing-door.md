# A voter was blamed for a door that kept failing

**Found by** `TestRandomClose`, seed 502571, in a sweep that a model ran.

**How it showed.** A punctual voter on a slow line was left out of the final batch, which was not run again for it.

**Cause.** A voter who leaves three runs unfinished is waited for no more. Two of the three times its door had died.

**Fix.** A run that a voter loses with its door is not held against it. The limit on repeats still bounds what a door can cost the others.

**Test.** The last script of `line/testdata/reruns.txt`.
