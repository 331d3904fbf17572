# Rank 1, narrow window: a restart between the order and the election forgets the loss, and the seal has no mark

Promise (issue 73): "An office that knows of its own loss refuses an order that could drop entries, unless officials say so expressly. Its seal and the results then show that." docs/storage.md, "Orders".

Steps: four offices. A is rebuilt, and the two keepers with its last ballots are dark. A plain order is refused. The officials add --accept-loss. A loses its power as the first replica logs "recovered", before there is a leader. After the restart its status no longer speaks of a loss, and advises a plain `leave-out`. That is taken. Five ballots are lost, their voters vote again, and the seal has no mark. CONTROL=1 cuts the power after the election.

Cause: replica/copy.go sets `Whole = true` on the disk as the recovery ends, while `owesLossMark` is only in memory. By the code one such replica is enough, since `hasOldDiskBack` then takes it for an old disk.

Fix idea: store the owed mark with the state, or stay not whole until the marked mandate is applied.
0.11.0 has no mark.
