# Leads on the close that were not fixed

| Lead | How it was tried | What came of it |
| --- | --- | --- |
| One liar at an idle office lets latecomers vote, in a question that closes just after another | We took no word on a lull once any question had closed, much as 0.9.0 did | Town seed 2001181 then refuses its 30 liars, and seed 309 loses two punctual voters. They are the fifth of the [two runs](../two-runs.md), so it was undone |
| A liar at an open office gives `cut-short` | Without the oracle's excuse, seeds 105 and 499 still fail | The sixth pair. Without the mark, ten who get through a filter are hidden |
| Twenty liars delay a close by one way back | Without the oracle's excuse, dark seed 36 still closes 1.7 s late | They send what a crowd behind a narrow link sends |
| A shared line with a long queue gives `cut-short` | On real processes, where it did not show in six runs | It was not fixed as such. The doors report that the packets of served voters have stopped. If those are the last, it is the second pair |
| A lone voter who has joined is cut off for 27 s, and goes unserved (village seed 2006075) | Traced | The office gets what a lone dropout gives it, for whom the oracle allows 10 s. She is listed. It is *outage-without-a-trace* |
| Two hang up behind a failed proxy, and go unserved (2005084 and 3000594) | We let two hang-ups raise a doubt, in place of three | Both seeds stop failing so. But seed 3000489, which has no fault, closes 20 s late, and two dropouts in `line/testdata/close.txt` cost 16 s. An office without trouble must close on time, so it was undone |
| Five are asked to lodge as a proxy fails. Their connections stay open until after the close, and 32 go unserved (3000021) | We missed them as soon as their time ran out | The seed stops failing so. But that is a further sign, which sleeping devices give too: the four of `line/testdata/returns.txt` held a calm office 26 s longer. It was undone. The five hung up after 15 s, well within the default last call |
| Two are cut off beside a failover, and go unserved (3000506 and 3001271) | Traced | The next leader misses fewer than three. Open, under the same name |
| A close comes 0.3 s after the oracle's limit (2000435) | Traced | 26 stragglers came for 18 s after the outage, and a whole way back followed the last. They send what a crowd behind a narrow link sends, which needs that wait (`line/testdata/stragglers.txt`). It is *stragglers-pass-for-a-narrow-link* |
| Hang-ups never lapse within a question | [A lapse lost 25 voters](old-hang-ups-never-lapse.md) | `TestOldHangUpsLapse` is marked |
| A failover forgets who has got through since some hang-ups | Shown, and no fix was built | The count would have to come by the doors, and one that lied could end a true outage. Or it needs a new field in the log. `TestAFailoverKeepsTheCountAgainstOldHangUps` is marked |

`TestAVillageWaitsForAFewBehindAFailedProxy` is marked for seeds 2005084, 2006075 and 3000021. Of the 1,500 villages from seed 3000001, seven failed before the last fixes, and five of those still do. The [narrower oracle](excuses-of-the-close-oracle.md) finds two more, in which a proxy fails over last call: **3000973 loses all 8 punctual voters, and 3001118 all 55,** without `cut-short`. `TestAVillageTakesAShortWaitForASignOfAnOutage` is marked for both, and no fix was tried.

`TestAVillageWaitsForTwoWhoAreCutOff` is marked for 3000506, 3000594 and 3001271. None of their seals says `cut-short` or calls anybody uncounted. They lose two, one and two voters, and count one, one and two as not served. So in 3000506 a punctual voter is in no count of the seal.

## Older reports

| Report | Does it still show? |
| --- | --- |
| Two punctual voters were listed as not served after an outage, in seed 43 of [a check of 0.9.0](../upkeep-check.md) | That vote was not repeated. Two who are cut off still go unserved in the villages above |
| 183 went unserved [at full size](../late-seals.md#punctual-voters-who-were-not-served) | Not repeated, since it takes many machines. All ran on machines that lagged by more than the slowest line that is promised service |
| Repeated outages make all non-voters uncounted | Yes: the test of *seal-misjudges-an-outage* still fails. A voter who pauses through every gap sends the office nothing, so it cannot know that there is none |
| A long line stays unserved at the hard stop | The [bound](deadline-lodges-the-line.md) is unchanged, and those voters are listed. Without it the total took up to 169 s. No new attempt was made |
| 7,199 were needlessly uncounted after `overload-at-close` | In one run on five cores all 52,801 were served, and the office again said at its hard stop that it could not count. But voters had waited for up to 48 s, so this run says nothing of the first one's cause |
| A collapse in a clock step of 74 s, and 2,000 refusals as unheard at full size | Neither was repeated |
| Three voters feign a blackout | Yes: both tests of *three-voters-feign-a-blackout* still fail. It is the fourth of the [two runs](../two-runs.md) |
