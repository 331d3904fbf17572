# Rank 3: leave-out says "A goes on without B." while A is stalled

Promise (issue 73): a waiting office says for whom it waits, and what ends the wait.

Steps: four offices. B dies and is left out, then C dies. The status names [B C], and says that each needs an order, although B needs none. `leave-out B` exits 0 with "A goes on without B.", and A saves nothing. CONTROL=1 leaves C running.

Cause: `Replica.LeaveOut` returns done if the log leaves the keeper out, whether or not the office can write. Not run on 0.11.0.
