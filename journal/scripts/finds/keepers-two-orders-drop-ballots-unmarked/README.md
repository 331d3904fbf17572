# Rank 1: after one operator's restore, plain orders for two dark keepers of six drop ballots, and no seal says so

Promise (issue 73): "An office that knows of its own loss refuses an order that could drop entries, unless officials say so expressly. Its seal and the results then show that." docs/storage.md, "Orders".

Steps: nine offices, three operators. The newest ballots are at A's own operator's two keepers and at south's two. North restores its machines, south is dark. A logs "These disks are old or empty, as after a restore" and fetches from west, so it knows of its loss. Its status advises a plain `leave-out`. Both plain orders exit 0. Five receipts are lost, their voters vote again, the audit passes, and the seal has no mark. With ACCEPT=1 the orders have --accept-loss, and the seal still has no mark. CONTROL=1 restores only A.

Cause: `Rule.MayMissEntries` (keeping/start.go) asks only `meetsEveryNote`, as if no heard keeper could be restored. It lacks `outlastsAnOperator`. The journal's "Two dark keepers of six cannot hide an entry" is false in the very case for which a start hears five. By the code, one plain order does the same once the log lists five.

Fix idea: a start that passes only by its orders may miss entries, unless the heard keepers are assured.
0.11.0 loses these ballots too, with no order (one-operators-restore-loses-ballots).
