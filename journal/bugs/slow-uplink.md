# A slow uplink was filled with repeats

**Found by** a model that tested 0.7.0 as separate processes, with a town's line limited to 1 or 2 Mbit/s.

**How it showed.** With no fault, none of 100 voters was served: run after run was void. In another test, 0 or 1 of 32 totals existed 90 s after the close, and the town had sent 23 MB.

**Cause.** A replica's logic repeats what has had no answer, and could not tell a lost message from one that was still on its way. The question that tests a relay waited behind the request to mix, so the relay was taken for lost.
At the close, each question's warrant carried the whole key set of 138 kB, from three replicas, every 250 ms.

**Fix.** The link knows, so the rule is there (`transport/underway.go`), for every kind of message between offices:

- The receiver confirms each message of 512 bytes or more, and the sender leaves out an equal one until then.
- A message that is not whole after 100 ms makes both ends tell their logic (`host.KindSlow`). No relay is then given up for being late, and holders are asked less often. A relay or holder that only pretends gains a bounded time.
- The key set goes to a holder's replica with one warrant only.

A relay that is silent gives no such sign, so it is still given up within a second.

**The first fix held for one run only.** A model that tested it sent 300 voters over 320 kbit/s, and none was served. Several requests shared the line and lost packets, so links fell silent for 5 s.
The leader's notes to its witnesses waited behind them, so it handed over, to a follower on the same line. Now:

- Once half of the relays have taken over a second, runs start one at a time. One relay's word is not enough, or it could throttle a city.
- While a long message is slow, links to other offices have 20 s to answer, and a write to one has 90 s.
- A leader whose request is on its way does not hand over.

All 300 were then served in 14 of 15 runs, after 60 to 110 s, where their ballots alone need 55. In the other, runs that had started before the line was known to be slow shared it until their limit of a minute, and 54 voters met the hard stop.
The limit is now the 90 s that a run's key allows. And until one request has got through quickly in a leader's term, only two are sent. Other runs take their voters' answers meanwhile, and are given up if both crawl.
That costs a burst of first runs one round to a relay, and no single relay can prolong it. A line that turns slow later is still shared by the runs that are on it.

**Not taken.** The kernel's count of unacknowledged bytes: a proxy or a paused process acknowledges too. A longer fixed wait: it slows every failover, and some line is always slower.

**Cost.** One small packet for each long message between offices. A relay that dies in the middle of a slow transfer is noticed up to 1.5 s later. On a slow line, a dead link is noticed after 20 s, and the line idles while a batch answers.

**Tests.** `TestNothingIsSentAgainWhileItsLastCopyIsOnItsWay`, `TestBothEndsHearOfAMessageThatIsSlowToArrive`, `TestARelayThatIsStillTakingInARequestIsNotLost`, `TestARelayThatPretendsToBeSlowLosesItsRun`, `TestOnASlowLineRunsStartOneAtATime`, `TestABurstOfRunsFitsASlowLine`, `TestALeaderWhoseRequestFillsTheLineDoesNotHandOver`, `TestALinkHasLongerToAnswerWhileTheLineIsSlow`, `TestAHolderIsSentTheKeySetWithOneWarrantOnly`.
