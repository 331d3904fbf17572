# An office closed on a crowd behind a narrow link

**Found by** a model that had not written the code, on separate processes.

**How it showed.** The link let ten connections a second through. Of 200 punctual voters 75 were in no count, under a clean seal.

**Cause.** A voter's long wait counted only after a lull, and a steady trickle has none.

**Fix.** Such voters count as the missing do, with the same thresholds (`line/stragglers.go`). Twenty are trouble, which is followed by a way back. Three have the seal say `cut-short` unless that way back has passed. Waiting on the word of three would let liars in at a calm office.

**Tests.** `line/testdata/stragglers.txt` and `kept_out.txt`. Both fail without the fix.

**Cost.** Twenty liars can keep an office open, and let others vote blind. Three can have its seal marked.
