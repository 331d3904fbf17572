# A keeper's second outage unseated a sound leader

**Found by** a model that had not written the code, in the simulator.

**How it showed.** In an office with two keepers, each outage of one of them but the first changed the leader.

**Cause.** Followers call the keepers only while their leader lacks some. One that had not answered then counted as silent ever after. So in the next outage a follower spared it at once, and seemed to reach more than its leader.

**Fix.** A follower that begins to call again times each silence anew.

**Cost.** A handover that needs such a keeper to be spared takes 3 s, as it does the first time.

**Tests.** `replica.TestSecondOutageOfAKeeperUnseatsNoLeader` failed without the fix.
