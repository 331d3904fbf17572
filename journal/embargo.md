# No count is out while a town still takes voters' word

An office that is back from [a late outage](bugs/own-outage-after-the-hearing.md) gets the same bytes from a punctual voter whose network was down as from a latecomer who lies. It must take both or neither. A lost vote is the greater harm, so it takes both, and the liar must not have seen a count. [protocol.md](../docs/protocol.md#the-embargo) has the rule.

**What was tried first.** A trial had every open office take every voter's word, and every town wait for every other. It let liars in at calm offices, and one town that had been dead all day delayed all counts by ten minutes. So only an office's own trouble reopens its hearing. At first only a town that had spoken since last call held the others back, which [let counts out early](bugs/silence-passed-for-closed.md).

**Costs.**

- A calm close needs one message up the tree and one down before a count is decrypted. The holders record the closing meanwhile.
- An office that is down or cut off at the closing time delays all counts until it is back, is recorded as failed, or the hard stop comes.
- A leader calls its neighbours once a second until the close, and not only until the hearing.

**What is left.** A town that has been recorded as failed can come back and take liars who have seen counts. No total has its ballots.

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
