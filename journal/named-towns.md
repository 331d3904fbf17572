# A seal names its withdrawn and interrupted towns

## The problem

A withdrawal or an outage must show in every result above its town. Both were known only from the town's own seal, so they vanished when the town was switched off or recorded as failed. Two scripts on real processes showed [a withdrawn vote certified as carried](bugs/failure-erases-a-withdrawal.md), and figures delivered for withdrawn towns.

## The options

Only the last was built. The others were rejected by reading, so they have no measurements.

| Option | Why it was taken or not |
| --- | --- |
| Readers ask the offices' status, as they do before the total | Nobody signs that, an archive lacks it, and the district judges a certificate by its seal alone |
| Officials list the withdrawn towns in the declaration | A region's 150 towns may not fit a document. It also misses a town that only the district has heard of |
| The parent publishes the order beside the declaration | A recount could then check it. But an order does not show that a town took it, so it would still be the parent's word |
| A count in each slot, as for `cut-short` | It tells nothing of a town two levels down, and so cannot refuse that town's return |
| **The seal names the towns** | Taken. It adds at most 1,800 short lines of each kind to the federal seal, and none in a calm vote |

A parent reads its log's withdrawals when its last slot is filled. That is a function of the log, so all replicas agree. A log of 0.11.0 may hold both a withdrawal and a declaration, and must replay to the seal that it has signed. So a new declaration's entry ends with one more byte, and under an older manifest only that byte turns the rule on.
