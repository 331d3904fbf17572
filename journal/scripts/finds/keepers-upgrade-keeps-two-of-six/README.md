# Rank 1, many faults: a vote that 0.11.0 began goes on at two of six keepers with no order

Promise: docs/guarantees.md, "What a receipt outlasts" (one operator restores all its machines), and docs/storage.md ("No keeper's silence takes an office below three copies").

Steps: under 0.11.0, four of A's six keepers fall silent in turn, and its log leaves them out. The two that remain are A's own operator's. All is upgraded as the changelog says, and the four stay dark. The NEW release starts, and gives five receipts with those two copies. The operator restores its machines, and everybody comes back. The five ballots are lost, their voters vote again, and the audit passes. No order is ever given. CONTROL=1 begins the vote with the new release.

Cause: `Rule.hasCopies` caps its demand at `countedOn.Len()`, so it takes any short list for one that an order made.

Fix idea: a line in the upgrade steps and in guarantees.md (upgrade only while no town's status shows more than three of six left out), or refuse such a list under manifest 5 and 6.
0.11.0 has it too.
