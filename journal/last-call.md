# The burst at last call, and the cost of a jam

Superseded by [lost-time](lost-time.md) and [second-chance](second-chance.md), and then by [pool](pool.md).

## The problem

`baseline` had a median service of 1.6 s on `region.json` and a p99 of 4.65 s. The report's steps showed
that the tail was not in the protocol: its commit step, one round trip, had a p99 of 1.2 s.

The tail was the final batches. Every office started its own at the same instant, 750 ms after last
call. That is about 9,000 voters where a normal second has 2,500, and they are 4% of a 90 s rush. On one
machine the burst is some 50 CPU-seconds, most of it the simulated voters' own.

## Options

| option | result |
| --- | --- |
| Start all but the reserve at last call itself | In the queue's model the burst fell from 9,400 voters to 8,400, and those delayed over 1.2 s rose from 1,700 to 2,200. Dropped then; see below for a form that pays |
| Dial the relay while still in the queue | Put off at first, since by the steps' times it saves 0.15 s at the median and nothing in the tail. Built later, for the handshakes that it takes out of the burst ([round-trips.md](round-trips.md)) |
| **Ask the doors whether anyone is still connecting, and start as soon as nobody is** | Kept (8af33ec) |

The grace exists for a voter who asked just before last call and needs three and a half round trips to
join. But the office sees that voter's connection after one and a half. Most offices have no such voter,
so they start after 325 ms, and the others at scattered times.

`region.json` cut to 45 s of arrivals, which doubles the final batches' share; 32 cores, three
alternating runs of each. The same commit also took less slack under load ([timeouts.md](timeouts.md)).

| | service p99 | commit step p99 | receipt step p99 |
| --- | --- | --- | --- |
| 79d7db4 | 4.53, 4.14, 3.88 s | 1.30, 1.11, 0.94 s | 1.76, 1.45, 1.40 s |
| 8f7daf0 | 2.99, 3.04, 2.88 s | 0.71, 0.71, 0.77 s | 1.06, 0.91, 0.88 s |

The burst does not shrink with the rate of arrivals, only with the number of offices. All of Lanvale's
offices at a quarter of its rate, on 192 cores that held the rush with ease, took up to 8 s over their
commit step at last call, and 7,570 of a million voters were turned away. A rehearsal must be sized for
the burst. Real voters bring their own processors, and real offices their own machines.

The replay of Molise showed the other side. It has no dropouts, and its totals must be exact, yet on a busy
machine it lost one voter of 128,185 at last call. We did not find out whether the voter was cut or came
too late for the doors, and mended both (97d9348): the doors allow 375 ms, and an office that has seen nobody drop
out waits 1.5 s longer before it cuts anyone from a final batch. Two further runs lost nobody, and the
region's p99 stayed where it was (2.95 to 3.32 s before, 3.04 to 3.12 s after).

## Dropouts who are back just in time

Three to six voters of the region were turned away in each run. Most had dropped out after saving a vector, and came back
just before last call. Such a voter must ask the relay before it may dial the office, so it is first seen after five and a
half round trips, not one and a half. The office knows who is away, and their round trips.

`go test ./internal/lab/simulation -run '^$' -bench LastCall -benchtime 250x`: 250 offices of 2 to 25 voters a second, 111,914
voters, in virtual time. The final batches' 75th percentile is about the region's p99. All rows are from before relays were dialled early.

| option | on time, yet unserved | final batches' service, p50 | p75 |
| --- | --- | --- | --- |
| Do not wait for them | 2 | 1.56 s | 1.60 s |
| The whole line waits while such a dropout is away | 0 | 1.57 s | 1.71 s |
| Only a reserve of the quickest waits, in any line that can fill two batches | 0 | 1.55 s | 1.63 s |
| **The same, but a line that was held back stays whole** | **0** | **1.56 s** | **1.64 s** |

A run is as slow as its slowest member, so a batch of short round trips makes up for its wait. A held line stays whole
for the reason in [queue.md](queue.md). Nine rehearsals of a quarter of the region on 8 cores of a busy machine could not tell the first three apart:
their p99 ran from 3.3 to 5.7 s.

We did not build the other way, which is to void a final run when such a voter appears and rerun it. At 2% a step,
the rerun of 50 would lose two voters to serve one. For the same reason an honest voter who is cut from the final batch stays
unserved. They used to be told *closed*, and are now told *stranded*, so a report counts them there.

## Jams

One jammer in a thousand jams one batch in ten, so with jammers the p99 is the time of a jam and a rerun.
At first a blame waited for every opening, and only then did its members dial the office again. Nearly
every batch has a dropout, so nearly every blame waited out its deadline.

Now (2608c59) the leader judges as soon as four in five have opened, since the keys of the rest can be
rebuilt, and waits for more only if that finds nobody. Members join again as soon as they have opened,
and the office keeps the join until the verdict. That also removed a state from the client.

We did not time the old way at full size. In `lanvale.json` at b37f439 a rerun added 1.8 s at the 99th percentile.
[round-trips.md](round-trips.md) has what was done about that.

## Late keys are not false keys

To outlast a dealer of false shares, the leader stopped waiting for a missing key after last call as soon as the relay showed that it
was there. On one overloaded machine everybody's shares are late, and a shortened `capital.json` then voided 150 to 180 runs and stranded
8,500 to 18,000 of 97,000 voters. The simulator has no processor to overload, so it had shown nothing. The relay now says whether it has seen a
false share of a key that is not whole, and only that ends the wait (`3bb885c`).

## Stranded or closed

The leader used to believe a voter's stated wait only as far back as it had known of them, so that *stranded* would be
evidence against the office. But it knows nothing of time in a lobby, of being turned away, or of an earlier term. It also
dated a join that had waited for a verdict from the verdict. All of these told honest voters *closed*.

| option | result |
| --- | --- |
| Date a connection from its entry to the lobby | Not built. It misses those who were turned away, or who were with another leader |
| **Take the voter's word, as of when the join reaches the leader** | Kept (f756286). It decides only the wording: a place in the queue still goes by what the office saw. The price is that *stranded* does not prove when its holder asked |

In the simulator, 100 seeds of 25 voters who begin within 2 s of last call. Wrong *closed* is of the 1,182 who began over 0.1 s
before it, and wrong *stranded* of the 1,190 who began over 0.1 s after.

| around last call | wrong *closed*, before | after | wrong *stranded*, before | after |
| --- | --- | --- | --- | --- |
| voters kept out for up to 4 s | 911 | 0 | 0 | 0 |
| the leader killed; paused for 3 s; isolated | 3; 2; 3 | 0 | 0 | 0 |
| the leader paused for 0.7 s | 0 | 5 | 13 | 0 |
| the same, with the voters at a follower | 25 | 25 | 0 | 0 |
| the leader's messages 0.3 s late | 0 | 1 | 266 | 43 |
| a follower's 0.5 s late, with the voters there | 176 | 38 | 6 | 0 |

`overload.json` with seed 7501 did not break the rule `told` in seven runs of the old code. With its rush drawn out to 38 s and
arrivals to 46 s, seeds 7501 to 7503 broke it 187, 131 and 465 times before, all with a wrong *closed*. After, they broke it 2, 0 and 2 times,
with *stranded* for voters who began 0.11 to 0.27 s late. What is left is the time that messages take between replicas, and that a door
cannot tell which half of a round trip was slow.

So the door now stamps a join with its own clock, which the leader believes unless it is over 1 s ahead of the office's. Seeds 7501 to 7504
then broke the rule no more, and in the table 25, 38 and 43 became 0, 4 and 0.

That stamp was itself wrong where a door's clock was an hour slow: the checker's `clocks` told 486 latecomers *stranded*, where release 0.2.0 told none. The leader cannot tell a slow
clock from a join that was long on its way, but the door can, since it hears the office's time. It now takes the later of the two, and two runs had no such case.
