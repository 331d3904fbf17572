# What an office cannot tell apart at its close

An office decides by the bytes that it gets. In each pair below it gets the same bytes at the same times, so it must do the same in both runs. We choose by an order of harm: a lost vote, a hidden loss, a false statement, a liar who votes blind or a needless doubt, and last a late total. One thing is fixed beside that: an office that has had no trouble closes on time, and then refuses liars.

| One run | The other | The office | Test |
| --- | --- | --- | --- |
| Five vote and leave. The network fails, and 45 begin | Five vote and leave. Nobody else comes, or 45 liars do after the close | Closes on time. The 45 leave notices, and the result does not claim that nobody could have changed it | `TestAnUnseenOutageGivesAnOfficeTheBytesOfACalmEvening` compares the bytes. `TestAnOfficeWhoseHeldVotersHaveLeftWaitsForTheirNetwork` is marked |
| Goodbyes are lost | Receipts are lost, and the outage goes on | Waits 100 s, and says `cut-short` | `TestLostGoodbyesDoNotHoldAnOfficeUntilItsHardStop` is marked |
| A proxy fails | The programs of its last voters are killed | The same | `TestAnOfficeWaitsAWhileForVotersWhoseConnectionsWereClosed` |
| Three voters' network stays down | Three stop their packets | Waits until the hard stop | `TestThreeVotersCannotHoldAnOfficeUntilItsHardStop` is marked |
| A voter gets through after a lull, before the closing time | A liar comes to an idle office | Waits one way back, in which liars vote blind | `TestLiarsCannotFeignAnOutageAtAnEmptyOffice` is marked |
| Ten get through a filter after the closing time | Ten lie | Refuses them, and says `cut-short` if it is still open | `line/testdata/close.txt` |
| A punctual voter's joins are slow on their way | The requests for a latecomer's are | Refuses her as unheard, so that she can leave a notice | `TestAVoterWhomNoDoorCanDateLeavesANotice` |

Only a longer last call serves the first run of the first pair. The default was ten minutes, and is [now twelve](close-by-gaps.md).

## The tests that were put back

The voters of the random closes now leave once they are held, as the page's do, and ask again after the seal. That showed a new bug: a new leader missed lodgers who had left. We tried it as the default of every simulated test. The scripted blackouts then all become the first pair, and some twenty tests of other things lose the receipts that they time. So those keep voters who stay, as with `vote --stay`, and `page_voters_test.go` has the others.

| Test | It demanded | It demands |
| --- | --- | --- |
| Seed 309, and the proxy that stays down longer | They were marked | All are served |
| The oracle's limit on lateness | A minute more whenever packets stopped | 100 s more only if two goodbyes were on their way as an outage began |
| The oracle's traceless outages | Any proxy's of over 15 s | Only those that cut off fewer than three |
| The oracle's villages | No service after a traceless outage | Service if a voter has told of a wait that dead doors cannot explain |
| The oracle's liars, and seed 142 | None votes without an outage | None does without an outage, but in seeds 142 and village 159. They and seed 309 are the fifth pair, which fails about one new village in 300. We tried to disbelieve those who began just before a lull. Both then passed, but punctual voters were lost on real processes, so it was undone |
| The oracle's marks | No `cut-short` without an outage | None without an outage, or a liar at the open office |
| Far relays | At most one run, and `cut-short` | Exactly one run. The seal is clean if the overtime has room for a way back |
| A failover's last joins, and the leader who hides those who left the line | They were gone | They are back, and marked |
| Three tests in which the last voters hang up for good | A clean seal in 45 s | A seal 100 s after the closing time |
| `TestAFailoverDoesNotHideThatAWaitWasCutShort` | A mark after an outage until 10 s past the closing time | Those voters are now served, so the outage is 100 s longer |
| Two scripts of the line | A clean seal, after voters had told of an outage | `cut-short` |

Twenty voters on another network still leave 40 unserved. With them the pool has its floor, so all on the failing network have left: that is the first pair. 0.8.0 passed only because it had no lodging, and kept them in line.
