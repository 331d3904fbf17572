# Only a town could be ordered to leave out a keeper

In a recorded vote under faults, the top office restarted while one of its keepers was gone. Its status pointed to `referendum leave-out`, and that command failed with "404 page not found". The office stayed down until the keeper came back. Had the keeper been gone for good, no total would have come out without rebuilding it.

The replica took the order at any level, but the public API had `POST orders` only at municipal offices, which alone take the other kinds of order. The tests handed the order to the node itself, and earlier recorded votes had happened to strike only towns.

Every office now has that route. `TestAnOfficeAboveTheTownsTakesAnOrderToLeaveOutAKeeper` sends the order to real processes, and fails with the same 404 without it.
