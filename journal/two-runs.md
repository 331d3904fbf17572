# What an office cannot tell apart at its close

An office decides by the bytes that it gets. In each pair below it gets the same bytes at the same times, so it must do the same in both runs. We choose by an order of harm: a lost vote, a hidden loss, a false statement, a liar who votes blind or a needless doubt, and last a late total. One thing is fixed beside that: an office that has had no trouble closes on time, and then refuses liars.

| One run | The other | The office | Test |
| --- | --- | --- | --- |
| Five vote and leave. The network fails, and 45 begin | Five vote and leave. Nobody else comes, or 45 liars do after the close | Closes on time. The 45 leave notices, and the result does not claim that nobody could have changed it | `TestAnUnseenOutageGivesAnOfficeTheBytesOfACalmEvening` compares the bytes. `TestAnOfficeWhoseHeldVotersHaveLeftWaitsForTheirNetwork` is marked |
| Goodbyes are lost | Receipts are lost, and the outage goes on | Waits 100 s, and says `cut-short` | `TestLostGoodbyesDoNotHoldAnOfficeUntilItsHardStop` is marked |
| A proxy fails | The programs of its last voters are killed | The same | `TestAnOfficeWaitsAWhileForVotersWhoseConnectionsWereClosed` |
| Three voters' network stays down | Three stop their packets | Waits until the hard stop | `TestThreeVotersCannotHoldAnOfficeUntilItsHardStop` is marked |
| A voter gets through after a lull, before the closing time | A liar comes to an idle office | Waits one way back, in which liars vote blind | `TestALiarAtAnEmptyOfficeEarnsOneWayBack` |
| Ten get through a filter after the closing time | Ten lie | Refuses them, and says `cut-short` if it is still open | `line/testdata/close.txt` |
| A punctual voter's joins are slow on their way | The requests for a latecomer's are | Refuses her as unheard, so that she can leave a notice | `TestAVoterWhomNoDoorCanDateLeavesANotice` |

Only a longer last call serves the first run of the first pair. The default was ten minutes, and is [now twelve](close-by-gaps.md).

## The two limits

Each of these is the part of a known issue that no office can mend. A model that had not written these arguments [has checked them](#a-check-by-a-model-that-had-not-written-the-change), and both are now in guarantees.md. Outages with a faint sign remain a known issue. The tests are in `close_limits_test.go`.

**An unseen outage.** *If the voters' network fails over last call, cuts off hardly anybody, and is still down about the closing time, punctual voters can be left out.* Take any evening on which nobody is connected from some moment on, and nobody comes. Now let the network fail at that moment, and let a punctual voter begin behind it. No byte differs until she is back. So an office that ever closes a calm evening has closed on her, if the outage is long enough. Only the length is ours to choose. The same holds if one voter goes missing, or two hang up, because calm evenings have such dropouts too. There we could wait, and every town with a dropout would then be marked.

What holds: with the default times, an unseen outage loses nobody if it ends a way back before the closing time, which is 11.5 minutes after last call at a small office. If it is longer, each voter who gets through within a day leaves a notice, and the seal shows that its last voter was heard before the outage. The monitor compares the silence with the town's earlier rate, so that officials can ask a resident, which no server can.

**Liars after an outage.** *While the doors are open, a latecomer who says that she began in time can vote.* Take a run in which a punctual voter is kept out and gets in at some time. A latecomer can start the same program at that time with its clock set back, and drop its earlier dials. No byte differs, because nothing that a device has before its first contact can date it: a signed time can be fetched by anybody and kept. So an office serves both or neither, and a lost vote is the greater harm. For the same reason, whatever evidence of voters makes an office wait can be given by as many liars.

What holds: the liar is entitled and votes once, no count is out before the doors have shut, and the seal lists the interruption for which they stayed open. With the default times, the word of fewer than twenty keeps no calm office open, and the oracle of the random closes excuses nothing but a needless `cut-short` that liars have caused.

## What a sweep of new seeds showed

We played 1,454 new villages, with 8 s between last call and the closing time, and 14 failed. With those that were known, the causes were these.

| Cause | Villages | Now |
| --- | --- | --- |
| The voters' network fails behind the office's own trouble, and is back after the closing time, while the doors are still open. The office disbelieved them for coming after that time | 8000370, 8000796 | Fixed. A lull counts while the doors are open, and after the closing time it takes three. The price is that three liars can then add a way back, where it took twenty |
| A leader wakes from a pause, and its door passes on the connections of held voters who have since said goodbye elsewhere. They were `cut-off` until the hard stop | 8000771 | Fixed. A goodbye holds for the credential, and not for one connection |
| A voter who is refused one question and served in another hangs up to ask a second replica. Three of them passed for a failed proxy, on an evening without any fault | 8001731 | Fixed |
| A change of leader forgot two who were cut off | 3001271 | Fixed. Two who cannot have left by choice raise a doubt, whether their packets stopped or their leader failed |
| The harness's failed proxy gave a door an enquiry in place of a join, and passed the answer to the voter once it was mended | 5000487, 8000164 | The harness is mended: that connection is dead |
| A liar ends a lull before the closing time, or comes as a straggler after a real outage | Seven, and 159 and town 142 | The second limit. The oracle excused two seeds by number. It now excuses whichever run has such a liar, and only for one way back from an interruption that the seal lists |
| Three voters end their programs in one second | 5000379 | The third pair above. The oracle allows what it does for lost goodbyes |
| One liar is refused while the office is still open | Town 7000170 | The sixth pair. The oracle asked for three |
| The oracle took a liar for a witness of an outage, although he said that he had begun before it | 8000749 | The oracle goes by what he says |
| Only two have hung up behind a failed proxy, or two goodbyes seem to be lost in a failover | 8000382, 8000154 | They still fail. The first is the first limit. The oracle's excuses were not widened for them |

After these changes we played 1,069 further villages from 9000001, and 120 towns. Three villages failed, and all three fail in the same way without the changes.

| Village | What happens | What is left to do |
| --- | --- | --- |
| 9000326 | The packets stop, and the leader is killed 0.7 s later. The next leader misses nobody, and 24 are unserved | Probably no pulse had named them yet, which we did not trace. That is no part of the first limit, because the log has their requests. A new leader could expect the log's recent waiters |
| 9000310 | A proxy fails, and two voters are unserved | It looks like the first limit, and was not traced |
| 9000848 | The goodbyes of voters whose ballots are held are lost. The office takes them for cut off, and waits until its hard stop | It gets the same bytes if they were staying for the floor and their network stays down. A join could say that its voter will leave once she is held, and the two runs would then differ |

**Not built: repeated goodbyes.** TCP repeats a goodbye already, but a door gives a connection up after 3 s. To say it again, a voter who has her receipt would have to keep her program running and dial anew, and the office would still have to wait for one who has switched her device off. It would make a false `cut-short` rarer, so *lost-goodbyes-pass-for-a-blackout* stays a known issue.

## A check by a model that had not written the change

**The oracle.** For each new excuse we asked whether the old demand contradicts one that serves voters, in a run with the same bytes. We also judged the 500 villages of CI with and without the excuse, and the 48 of its towns for which there was time. It *covers* a seed if it moves any of the oracle's limits there, and the seed *needs* it if it fails without.

| Change | Covers, and needs it | Verdict |
| --- | --- | --- |
| A liar who ends a listed lull, in any seed | 1 village, which needs it. So does town 142 | Kept. Seed 309 demands the opposite of the same bytes |
| A liar who ends any listed report, after any outage | None | Narrowed. The outage must be over last call and before him. After the closing time he must be the third at the end of a lull, since only then do honest voters earn the wait |
| One refused liar may cause `cut-short` | None | Kept. The script with voter 44 in `line/testdata/close.txt` demands the mark of the same bytes |
| Three who quit within a second earn 100 s | 8 villages and 7 towns, and none needs it | Undone. It also covered three among a whole batch, which no failed proxy looks like. Village 5000379 is marked as *lost-goodbyes-pass-for-a-blackout* |
| A liar who claims to have begun before the outage is no witness | None | Undone. It dropped the demand that serves voters, which is the wrong one of the pair. Village 8000749 is marked as *outage-without-a-trace* |
| A connection whose join the proxy has dropped is dead | Every failed proxy | Kept. It changes no demand, and no network answers a message that was not sent |

Three liars who add a way back after the closing time are the right price. The other side of that pair is lost votes, as in villages 8000370 and 8000796, and no count is out meanwhile.

**The villages that still failed.**

| Village | Cause | Now |
| --- | --- | --- |
| 9000326 | The guess above was wrong. Seven voters had been sent their receipts, and their goodbyes never came. The same leader would have missed them 3 s later, but a pulse named nobody who was answered | A pulse names a voter whose goodbye is overdue, and two of them bring it forward. The guess was a second hole, so a new leader also expects the waiters since the last pulse |
| 9000310, 8000382, and 634, which was marked | They were not the first limit. Two hung up behind the proxy, and others left a call unanswered on connections that stayed open. Those were never counted | They count as having hung up, once they have not joined again within a way back |
| 3000506 and 3000021, which were marked | We did not trace them | They pass with these two changes |
| 8000154 | It already passed before these changes. We did not find out which commit had mended it | It is among the seeds that always run |
| 9000848 | Held voters' goodbyes are lost | Open. To take held voters for served would shorten the wait when they did stay, and so lose votes for the sake of a total |

Three first forms failed tests that were right.

| First form | What showed it | Now |
| --- | --- | --- |
| Silent voters counted by themselves | The four sleeping devices of `line/testdata/returns.txt` held the office for 26 s more | They count only beside a lost connection |
| Any overdue goodbye was named | In `TestABatchOutlivesOneBadDiskInEachOffice` the leader itself is cut off, and its pulse counts later | Another door must have been heard since the goodbye was due |
| Waiters since the last pulse stayed so until a pulse had other news | In `TestTheNextLeaderServesAVoterWhomTheLastHadMet` two who had left 18 s before were missed | Such a waiter is news |

**The two limits.** Both arguments hold. We looked for a way to date a device before its first contact. A signed time can be kept, and a proof of slow work can be made the day before. A probe of the voters' network needs a device in each network, and a ballot that is taken after the close but before the count is only a later closing time. Every liar who gets in has an honest twin, so *liars-after-outage-over-last-call* is now a limit as a whole.

The first argument covers only an outage with no sign. One voter who is cut off, or a short wait, does change the bytes. The office ignores those so that calm evenings stay unmarked, but the order of harm ranks a needless doubt below a lost or hidden vote. Nobody has measured what believing them would cost, so *outage-without-a-trace* stays a known issue for that part.

**The clocks.** A town that starts with slow clocks does hear what one with fast keepers hears, so that test was rightly replaced. The guarantees had left out one cost, which we found by reading: a town that has yet to open refuses its voters meanwhile, and does not make that time up.

**Real processes.** They shared four cores with the simulator.

| What happened | Result |
| --- | --- |
| With the default times, a town restarted while both its keepers were a day ahead | It served all voters, then and afterwards |
| A town restarted with all its clocks an hour slow, which were set 12 s after the closing time. The two scenarios `slow-clock-*` ran too | No promise was broken |
| With 8 s after last call, `cut_voters` hung all connections of two towns from before last call until after the closing time | The rehearsal failed, and 64 punctual voters were unheard. The kernel still acknowledges packets in that fault, so nobody's connection ends. The office sees only voters who fall silent, as sleeping devices do. That is a faint sign, and the largest part of what is left of *outage-without-a-trace* |

## The tests that were put back

The voters of the random closes now leave once they are held, as the page's do, and ask again after the seal. That showed a new bug: a new leader missed lodgers who had left. We tried it as the default of every simulated test. The scripted blackouts then all become the first pair, and some twenty tests of other things lose the receipts that they time. So those keep voters who stay, as with `vote --stay`, and `page_voters_test.go` has the others.

| Test | It demanded | It demands |
| --- | --- | --- |
| Seed 309, and the proxy that stays down longer | They were marked | All are served |
| The oracle's limit on lateness | A minute more whenever packets stopped | 100 s more only if two goodbyes were on their way as an outage began |
| The oracle's traceless outages | Any proxy's of over 15 s | Only those that cut off fewer than three |
| The oracle's villages | No service after a traceless outage | Service if a voter has told of a wait that dead doors cannot explain |
| The oracle's liars, and seed 142 | None votes without an outage | None does without an outage, unless one has ended a lull, as in seeds 142 and village 159. They and seed 309 are the fifth pair, which fails about one new village in 300. We tried to disbelieve those who began just before a lull. Both then passed, but punctual voters were lost on real processes, so it was undone |
| The oracle's marks | No `cut-short` without an outage | None without an outage, or a liar at the open office |
| Far relays | At most one run, and `cut-short` | Exactly one run. The seal is clean if the overtime has room for a way back |
| A failover's last joins, and the leader who hides those who left the line | They were gone | They are back, and marked |
| Three tests in which the last voters hang up for good | A clean seal in 45 s | A seal 100 s after the closing time |
| `TestAFailoverDoesNotHideThatAWaitWasCutShort` | A mark after an outage until 10 s past the closing time | Those voters are now served, so the outage is 100 s longer |
| Two scripts of the line | A clean seal, after voters had told of an outage | `cut-short` |

Twenty voters on another network still leave 40 unserved. With them the pool has its floor, so all on the failing network have left: that is the first pair. 0.8.0 passed only because it had no lodging, and kept them in line.
