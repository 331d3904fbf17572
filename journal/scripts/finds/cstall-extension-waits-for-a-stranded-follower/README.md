# An extension waits for a follower that has no route to its leader

**Rank 2.** It breaks the rule that everything goes on while a majority of each office can reach each other and their clients.

**Steps.** An office's leader has no route to one follower, and officials or the town reach only the two followers. If that office is the parent, `extend` ends with "LV has not noted the extension". If most holders are so, the town never carries the order out.

**Cause.** A stranded follower has the lead move only for orders, returns and the like. Announcements and the town's messages about extensions do not count, and the storms of broken routes have no extension.
