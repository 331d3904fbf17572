# Did pacing the spare keepers make a power cut worse?

## The question

This was written down before any machine was borrowed. In [the last runs](power-cut-runs.md#the-deciding-runs), 5746c55d counted 99.998% of the voters in scenario B, and later builds 85 and 92%. They had different seeds, which place the replicas. So does today's code do worse than 5746c55d on that build's seed, 110201, and on the same machines?

One machine cannot tell, since the effect needs a hundred replicas behind each capped link. One region did not show it either. So this takes the 37 machines of a third of the federation, with the same caps and cut, and the two builds in turn.

## The answer

No. On that seed today's code counted more. Each column is one run, so the gap between the first two may be the hosts' doing.

| | 5746c55d | 618a5246, with pacing | 827f9272, with the holders' audit |
| --- | --- | --- | --- |
| Seed | 110201 | 110201 | 110302 |
| Links capped | as in B | as in B | none |
| Voters with a receipt, of all who came | 92.3% | 98.6% | 99.5% |
| Counted, of those who stayed | not audited | not audited | 99.998% |
| The worst ten seconds, of the rate before the cut | 35% | 47% | 94% |
| The wait's p99 | never | 194 s | 198 s |
| The same in towns that lost no replica | never | 204 s | 10 s |
| A town that lost its majority serves again | 10 to 14 s | 9 to 12 s | 6 to 22 s |
| Time stolen by the hosts: median, and the worst machine | 5%, 32% | 4%, 14% | 8%, 42% |

The first two were stopped before their audit, to save time. The third proved every receipt to be in the total. The three cost about 130 core-hours.

So the collapse behind capped links is as it was: eased, and short of its target of 80% in the worst ten seconds.

## What the third run showed

It asked what the holders' audit costs at this size. The total stood 7 s after the last close, and the count of the city, with 140,929 voters, took 4 to 5 s of that. Servers sent and took 96 packets for a voter before the cut. Three things went wrong.

1. **A leader on a slow machine keeps the lead.** All of the slowest 1% were the city's voters. Its leader's machine had 36 to 49% of its time stolen, and commits took 1 to 3 s, while one follower's machine, and after the cut the other's, was half idle. A leader hands over when its link has a queue of 200 ms, and this one had 30 to 90 ms. The city served a third of its voters as they came, and the rest by the hard stop. That is [fixed](leader-short-of-cores.md).
2. **One replica stopped with a panic.** That is [fixed](bugs/late-signatures-stopped-a-replica.md).
3. **One of 556 seals had a false mark,** which said that the town's wait was cut short. It was not traced.

The city's replicas also refused copies for the towns that they keep, for lack of disk: each machine had 8 GiB.
