# check-choice exits 0 for a ballot that is in no total (rank 3)

**Promise.** SD3 and reference/voting.md: 2 "if a ballot does not fit, does not count, or none is found".

**Steps.** A ballot is saved. Its town is down at the close, is recorded as failed, and comes back. The total is sealed without it. The voter runs `check-choice`.

**Got.** "rail=no: lodged, and saved", exit 0. `verify` says "not counted in the total", exit 2. It does report the other ways of not counting: a withdrawal, a cancellation and a missed floor. 4 of 4 runs. `CONTROL=1` (no failure) passes.

**Cause (read).** `Enquiry.fate` in voter/check.go goes only by the town's briefing, which has no word of a failure.

**Fix to try.** After the close, fetch the town's chain or the parent's slots, whatever the check has found. Or say in the output that the count was not checked.
