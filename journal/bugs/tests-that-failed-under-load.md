# Five tests failed now and then on a busy machine

**Found by** runs of all tests that a model made with three times more work than cores. Each failed once, and another model, which did not have those logs, then looked for a way to make each fail.

| test | how it was made to fail | cause | fix |
| --- | --- | --- | --- |
| `transport.TestAGoodbyeThatAcknowledgesNoBeatIsOfAVoterWhoHearsNothing` | 0.4 s more before the goodbye | The voter went deaf with a packet unacknowledged. After a timeout its kernel sends nothing new | That packet is acknowledged first |
| `public.TestSealsComeDownOnceForAllVoters` | The process was stopped for 2.1 s | A replica waits 2 s for the offices above, and then rightly answers without them | The test's clock stands still |
| `server.TestAnOverloadedOfficeTurnsVotersAwayAndThenServesThem` | Some voters answered 3 s late | After dropouts the office needed 28 for a batch, and the test let only 23 be left | As many more voters come as the office needs beyond a batch |
| `TestElectionDay`, and `TestGuides` too | One core, beside three busy loops | All up to the votes had to fit in 22 s, and killing an office in the 8 s after last call | The set-up has 55 s. Last call first became 20 s too, which left the guide's own 8 s untried, and is undone: the kill comes 5.5 s before the close, also at a load of twice the cores |
| `TestRecovery` | One of ten copies that ran at once on five cores | A run took the whole roll of 24 and finished with 23. The last voter was stranded | [In the product](whole-roll-has-no-second-chance.md). Its 15 s first became 55, which was a wrong guess and is undone |

No assertion changed, and each step still has its minute. The two tests of the guides sleep until the close, so they take 33 s longer.

A third model checked these changes, and found three weaker. The standing clock hid a replica that does not wait at all, so `TestAReplicaWaitsForASlowOfficeAbove` is new. The extra voters would have hidden an inflated need, so they are capped. And the total of `TestElectionDay` had gained 15 s, which it has lost again.
Another model checked those three, and found two bounds still looser than in 0.7.0: a need that is inflated by half passes the overloaded office, though not `line.TestTheSmallestBatchGrowsWithDropouts`, and `TestElectionDay` left an empty town's seal 25 s for 7. It has 7 again, and differs from 0.7.0's only in the time for its set-up.

**Wrong guesses.** Load alone did not make the first three fail: 600, 66 and 32 runs passed beside it. Stopping all of the overloaded office's voters at once did nothing either, since a run then waits for them.

**What is left.** With many slow voters the overloaded office takes nearly its whole minute, as those who are turned away pause up to 14 s each time.
