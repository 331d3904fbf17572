# A blackout went unseen if a door failed with it

**Found by** a model that held a record of requests against the promises, on real processes.

**How it showed.** One switch took the voters' network and the follower at which the line waited. The office closed on time with 45 punctual voters in no count, and a proposal was carried that they would have defeated.

**Cause.** Only a voter's door can say that its packets have stopped. When a door's link broke, the leader expected its voters back by another, and never looked whether they came.

**Fix.** They have one short way back, as the line of a dead leader has. If half are not back by then, they count as voters whose packets have stopped.
Our first fix waited for the link to break, which can take longer than a short `last_call`. So a door that says nothing for 3 s after it is asked about last call is given up too.

**Test.** `TestDoorsThatFailWithTheVotersNetworkHideNoBlackout`.
