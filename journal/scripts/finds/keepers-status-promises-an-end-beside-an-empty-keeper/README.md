# Rank 3: beside an empty keeper, the status gives advice that cannot end the wait

Promise (issue 73): a waiting office says for whom it waits, and what ends the wait.

Steps: four offices. A is restored, its keeper B starts on empty disks, and all servers run. A waits for good, and says "those keepers may have the only copies of its last ballots, so have them started", although they all run. The two sound keepers have every ballot. guarantees.md lists this loss as one that a receipt outlasts, but only `--accept-loss` ends the wait. CONTROL=1 leaves B's disks.

While A does not yet know of its loss and another keeper is dark, it says "Keepers in [B] have lost their copies. The wait ends once they answer", which is false too. That showed in federations of 3, 4 and 5.

Cause: `orderAdvice` has no case for blank keepers, and `wouldGoOnAfterOrders` sets `Blank` to 0. The texts are new since 0.11.0.

With six keepers, a wiped office said "all of the office's 18 keepers answer ... The wait ends once they answer". Only orders for the empty keepers ended it.
