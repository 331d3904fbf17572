# No count is out while a town still takes voters' word

An office that is back from [a late outage](bugs/own-outage-after-the-hearing.md) gets the same bytes from a punctual voter whose network was down as from a latecomer who lies. It must take both or neither. A lost vote is the greater harm, so it takes both, and the liar must not have seen a count. [protocol.md](../docs/protocol.md#the-embargo) has the rule.

**What was tried first.** A trial had every open office take every voter's word, and every town wait for every other. It let liars in at calm offices, and one town that had been dead all day delayed all counts by ten minutes. So only an office's own trouble reopens its hearing, and only a town that has spoken since last call holds the others back.

**Costs.**

- A calm close needs one message up the tree and one down before a count is decrypted. The holders record the closing meanwhile.
- A town that fails after last call and stays down delays all counts until the hard stop, unless it is recorded as failed. So does one that failed earlier, if its parent restarts after last call.
- A leader calls its neighbours once a second until the close, and not only until the hearing.

**What is left.** A town that is down from before last call until after the closing time takes liars who have seen counts, as before. So does any town in trouble, if another's parent has been down since before last call: the towns beneath that parent do not wait for it. `TestAParentThatIsDownFromBeforeLastCallLetsNoCountOutEarly` is marked. The same happens to a town that is cut off from its parent alone. Both are regressions, since 0.9.0 closed at once on liars and punctual voters alike. Waiting for a silent parent would mend the first, but would let one dead office delay its towns' counts until the hard stop. An extended town that fails after the others' last call holds their counts back needlessly.

**Tests that changed.** Each demanded the early close that lost the votes.

| Test | It demanded | It demands |
| --- | --- | --- |
| `TestOutageLetsNoLatecomerIn`, now `TestAnOutageLetsNoLatecomerInWhoHasSeenACount` | Liars are refused after an outage over the closing time | The town closes before any count is out. Honest latecomers are still refused |
| `TestAnOutageAfterEveryoneHasBeenHeardLeavesNobodyUncounted`, now `TestAnOutageFromJustBeforeTheClosingTimeUntilTheHardStopShowsInTheSeal` | A clean seal | `uncounted` |
| `TestAQuickFailoverAtTheCloseCostsTwoSeconds`, now `…CostsOneWayBack` | A seal in 2.4 s | A seal within the way back and 1 s |
| `TestTheNextLeaderServesAVoterWhomTheLastHadMet` | A met voter is served and a liar refused just after the closing time | The same, just after the way back |
| `TestANewLeaderJudgesASilenceThatTheLastCouldNot` | A close within 8 s | A close within the way back and 1 s |
| `TestAPauseOfTheOtherOfficesLeavesNobodyUncounted` | A clean seal, although the office's own outage was not made up | A clean seal without that outage, and with just the time to make it up |
| `TestNoOutageOfAddedDoorsCostsAPunctualVoterTheVote` | An end within the longest way back | The slow line's 4.8 s more, if all replicas failed |
| Three scripts of `line/testdata/close.txt` | A close at once | A close after the way back |

`TestSealRacesDeclaration` tries delays up to 32 ms, not 16. A town that keeps its count back says that it is at work, so the race begins only 22 ms after the closing time.
