# Rank 1: a town with two empty disks of three takes plain orders that drop ballots, and no seal says so

Promise (issue 73): "An office that knows of its own loss refuses an order that could drop entries, unless officials say so expressly. Its seal and the results then show that." docs/storage.md, "Orders".

Steps: four offices. The keeper C and the replica A/2 are switched off. Five ballots get receipts, at A/0, A/1, B and LV. A/0 and A/1 lose their disks (`init --replace`), B and LV are dark, A/2 and C come back. Nobody is restored. The status advises a plain `leave-out`, and both orders exit 0. The five ballots are lost, their voters vote again, and the seal has no mark. CONTROL=1 empties A/2 too, and the orders are refused.

Cause: `knowsOfLoss` is `hasLostMajority() && !hasOldDiskBack()` (replica/accept_loss.go). Any whole disk that is not behind the keepers *that are heard* counts as the old disk. That argument ("any entry beyond that disk has a copy in a second office") fails once orders skip those offices.

Fix idea: for orders, use `hasLostMajority` alone.
0.11.0 has no --accept-loss, and takes every such order (leave-out-after-a-restore).
