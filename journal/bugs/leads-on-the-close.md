# Leads on the close that were not fixed

| Lead | How it was tried | What came of it |
| --- | --- | --- |
| One liar at an idle office lets latecomers vote, in a question that closes just after another | We took no word on a lull once any question had closed, much as 0.9.0 did | Town seed 2001181 then refuses its 30 liars, and seed 309 loses two punctual voters. They are the fifth of the [two runs](../two-runs.md), so it was undone |
| A liar at an open office gives `cut-short` | Without the oracle's excuse, seeds 105 and 499 still fail | The sixth pair. Without the mark, ten who get through a filter are hidden |
| Twenty liars delay a close by one way back | Without the oracle's excuse, dark seed 36 still closes 1.7 s late | They send what a crowd behind a narrow link sends |
| A shared line with a long queue gives `cut-short` | On real processes, where it did not show in six runs | It was not fixed as such. The doors report that the packets of served voters have stopped. If those are the last, it is the second pair |
| A lone voter who has joined is cut off for 8 s or more, and goes unserved (village seeds 2005084 and 2006075) | Traced | The office gets what a lone dropout gives it, for whom the oracle allows 10 s. She is listed. It is *outage-without-a-trace* |
| Packets stop for 2 s beside a dead replica, and a slow voter whom the office never saw goes unserved (2000880) | Traced | Four unanswered dials make a voter of a large office pause for up to 16 s. Two of 23 were missed, which shows no outage. Open, under the same name |
| A close comes 1 s after the oracle's limit (2000435) | Traced | 26 stragglers came for 18 s after the outage, and a whole way back followed the last. Open, and only a delay |

A model that had not written the code showed these on real processes. They cost time or a needless mark, and are open. All but the first came with the fixes for lost voters.

- A new leader takes inherited hang-ups for voters whose door has failed.
- After a failover at last call, one liar before the closing time adds a way back even at a busy office, in which other liars vote. Village seed 2006641, which has liars, now closes 4 s late. It was not traced.
- A leader that fails within a second of one question's close leaves the next missing that question's last voters.
