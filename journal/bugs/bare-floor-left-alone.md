# A run was let go while a bare floor still needed it

**Found by** `TestRandomClose`, seed 500350, in a sweep that a model ran.

**How it showed.** With three cheats at last call, 28 punctual voters were stranded, though 52 others had just been mixed.

**Cause.** A mixed run waits to back up a smaller one. It was let go when 30 voters were about to start, on the ground that they would start at once. They were coming out of a void run, and did not.
The first script for this still failed with that mended, and showed a second way: when the small run was called back, nothing held the other.

**Fix.** Fewer than a reserve are never enough. The other runs wait until the small one is mixed and will not be run again (`line/final.go`).

**Cost.** A run may be repeated for 30 to 44 voters who could have gone by themselves.

**Test.** The last script of `line/testdata/reserve.txt`.
