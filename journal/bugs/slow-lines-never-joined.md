# Voters on slow lines never got a join through

**Found by** a model that ran real voters through a delaying link, and checked the seal against its own record.

**How it showed.** On a round trip of 1.5 s, half or all of 40 punctual voters were in no count, at an office with an added door or with replica 0 off. With two silent added doors most enquiries gave up.

**Cause.** A first frame takes three round trips, and most dials had 3 s. A briefing did not renew the time. The client learnt its line only from refusals, which a silent machine does not send.

**Fix.** Every dial has 5 s for each frame, and the learning is gone. Giving all three dials that long broke the limit on packets to an overloaded office. So a round now ends once more doors are unanswered than can be dead.
An enquiry goes as far. The cost: at a large office, a voter who can reach only a minority of the doors may need a second round.

Two more were in the browser. It asked by `fetch` before each dial for good once its own line had dropped, and a `fetch` on a kept connection ended dials that were about to open.
And a new leader did not know of the slow lines that the last had seen. The log now has the longest round trip.

**Tests.** `TestEveryDialHasTimeForASlowLine`, `TestSilentAddedDoorsDoNotHideTheirOffice`, `voter/browser_test.go` and `TestANewLeaderWaitsForTheSlowLinesThatTheLastOneSaw`.
