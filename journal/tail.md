# Who waits longest in a rush, and why

## The problem

With lodging, the p99 of `service_s` in `rush.json` was 1.3 to 2.1 s against a target of 1.0 s, and no lower on a half-idle machine. The total came 2.9 to 3.8 s after the close.
Our guess was the gap between entries of lodgements. That turned out to be a third of it.

The report now divides the service time by **path**: one run, a rerun, lodged at once, lodged after a wait or a run, and held. Three tools gave the figures below.

| Tool | What it is |
| --- | --- |
| The model | All 150 towns of `rush.json` in a script, with the line's rules and the report's definition. Servers take a fixed 0.11 s for a run and 0.04 s for an entry. For the old rules it gave a p99 of 1.32 s. Each figure is of one seed |
| The slice | Every tenth town at its own rate for 50 s, on real processes without AVX-512 IFMA. It had five cores of a busy machine, so its times are noisy. Each figure is of one run |
| The full size | `rush.json` on 32 quiet cores without IFMA. Other work on CPU landed between those runs |

## The paths

| Path, with p50 and p99 | The slice before | The slice after, same seed | Full size at b572e809, and its voters |
| --- | --- | --- | --- |
| All | 0.58, 1.41 s | 0.53, 1.04 s | 0.55, 1.05 s |
| One run | 0.57, 0.76 s | 0.52, 0.68 s | 0.54, 0.74 s; 173,000 |
| A rerun, nearly always after a jam | 1.00, 1.41 s | 0.88, 1.04 s | 0.88, 1.14 s; 15,900 |
| Lodged at once | 0.65, 1.51 s | 0.69, 1.29 s | 0.72, 1.13 s; 7,900 |
| Held | 1.05, 2.58 s | 0.49, 2.39 s | 0.60, 2.02 s; 4,027 |
| Lodged after waiting for a batch | 1.83, 6.13 s | 1.88, 6.15 s | 4.4, 10.5 s; 749 |

At 8d9ea736, with the forecast below, the full size gave 0.53 and 0.99 s, and 440 waited in vain. Each of those is one run.

We had overlooked the held. The first 30 of each town are 2% of all voters, so they alone can set the p99.

### Lodgers

Each row of the model has the percentage of all voters who took over 1 s on that path.

| Rule | p99 | Lodged | Held | In vain | Entries of lodgements |
| --- | --- | --- | --- | --- | --- |
| A gap of 0.5 s, or 1 s where lodgers are dense | 1.32 s | 0.63 | 0.67 | 0.22 | 11,216 |
| A gap of 1 s, cut short when a lodger is due | 1.16 s | 0.00 | 0.68 | 0.21 | 10,593 |
| **Each entry waits until its first lodger is due** | 1.16 s | 0.00 | 0.68 | 0.21 | 9,341 |
| The second, and **nobody waits behind a pool's floor** | 1.00 s | 0.00 | 0.27 | 0.20 | 10,570 |
| That, and phones make their lodgements before Cast | 0.99 s | 0.00 | 0.17 | 0.19 | 9,685 |

A fixed gap adds the same wait to a slow phone as to a quick one. A deadline lets the quick ones wait for company, and so makes fewer entries too. What was built differs in two ways, both to keep entries few.
Entries stay half a gap apart, without which `TestLodgementsShareEntries` took 22 where it allows 13. And a lodger who is late already hurries nothing, or an overloaded office would make more entries. So about 0.1% of all voters are still lodgers who take a second.

The held waited for three things. The entry that made the floor waited for its gap. A silent lodger was counted on for 1.7 s. And whoever came behind her was not asked meanwhile, though no batch was likely. What is left is the time until a dropout's place is taken by the next arrival, which no office can shorten.

Lodgements before Cast were not built. Nine phones in ten would make them for nothing.

**Waits in vain** were 0.37% at the full size, well above the model. A long wait now begins only if the forecast less a whole deviation fills the batch, where it was half of one. These are six seeds of `BenchmarkWhoLodges` with that margin for every wait, as the percentages who shuffled and who waited in vain.

| Margin | 3 a second | 4 | 5 |
| --- | --- | --- | --- |
| Half a deviation | 0 / 2.9 | 60 / 6.3 | 84 / 0 |
| A whole one | 0 / 0 | 30 / 4.7 | 80 / 0 |

At four a second that costs 0.27 more entries a second. It also left `TestAReloadAtLastCallCostsNoVote` without a run, so short waits and an office's first arrivals keep the smaller margin.

### Runs

Three rules dated from when a voter who missed a run had to wait for another. Now such a voter lodges, and no batch need wait for it. They went together, and were not timed one by one.

| Rule that went | What it cost |
| --- | --- |
| A rerun waited for the joins of members who had made no offer | The rerun began 0.40 s after the first run, and now 0.34 s, with the next row |
| A silent member had a quarter of its round trip *and* the slack. It now has the larger | At the 90th percentile a run waited 86 ms after its last answer, and now 34 to 50 ms. In `silence.json` 36 honest voters were cut, where it had been 11 |
| One voter who was merely late made the next 2,000 seats wait out a lost packet | By arithmetic 0.3 s for 1% of a rush each time |

With `voters.late` at 0.01, the three took the slice from a median of 0.97 s and a p99 of 2.02 s to 0.58 and 1.59 s. Of 11,582 voters 197 were cut, where 14 had been, and 88% shuffled jointly, where 90% had.
Thin lines pay more. With real packets at 64 kbit/s, 57 of 120 such voters lodged after a run, against 2 before, and had their receipts as soon.
With 28% of their packets lost upstream, 5 of 320 were not served, against none before. The lodgements of three sat in TCP's back-off while the door's beats kept them on that connection.

### Frames that are stuck

Such a voter is told to join again, but that join is stuck behind the rest, and she left only after 10 s without word from the leader. In 532fba03 a door stopped its beats once that join was overdue, and the close gave her a way back even after everyone was heard.
**That was taken back, and has since been rebuilt.** With it `faults/overload-32` served 89% and took 63 s for its total. Without it one run served 98% and passed, as five earlier ones had. We guessed that an overloaded door takes slow voters for stuck ones, but [the cause](bugs/deadline-lodges-the-line.md) lay elsewhere.
That scenario's slow total was later traced to the mixes of a long line that lodged at the close, so the guess was probably wrong. The rebuilt rule has three guards even so.
A door goes on beating until the way back from its own last trouble is over. It does so too if over eight voters and a twentieth of the rest have just fallen overdue, since they then share a cause.
And the voter gets one last beat, which a slow device reads only after it has sent its join.

In two votes with 900 voters on lossy lines, one was not served. Her frames were stuck on three connections in a row, and a stray dial of her own displaced the fourth. The seal listed her.
Those offices closed 12 and 22 s late, where one with neither this rule nor a window closed 5 s late and lost two.

These are four votes each on real packets, side by side on a busy machine. Of the 320 who lose packets upstream, half have a round trip of 0.8 s, and the last two columns are theirs.

| Design | Not served | Connections | Slowest served |
| --- | --- | --- | --- |
| Before | 1, in just that way | 211 | 38.7 s |
| The client dials anew if it is told to join again after its lodgements. The servers are as before | 2 | 260 | 35.0 s |
| The door stops its beats, and the close waits | 0 | 206 | 28.5 s |

So few losses rank nothing, and the proof is in the simulator. The door's way covers an answer and a join too, leaves a voter who is only slow on her connection, and adds nothing to the page. The client's way was a trial of six lines, and was not committed.

Two losses remain. A join that comes over 3 s late near last call is [asked for again](stalls.md), and the next can be stuck too, which cost one voter of that trial 8 s. And 4 of 480 voters with a round trip of 2.8 s, which is beyond the promise, never got a connection: three with the door's way, and one with the client's.

### The floor of what is built

| Step of an ordinary run, in the slice | Median | Of which distance |
| --- | --- | --- |
| Until the batch's last join has come, and the invitation is out | 110 ms | nearly all, with the phones' work |
| Until the slowest of 100 has answered | 244 ms from the start | the same |
| The signatures, the relay's work and its pads | 39 ms | 20 |
| The sums, the envelopes and their ciphers | 31 ms | 20 |
| The entry, with the keepers | 48 to 65 ms | 26 |
| A majority's signatures | 8 ms | 4 |

With 0.08 s at the servers in place of about 0.13, the model gives a median of 0.50 s and a p99 of 0.93 s. That is the floor of this protocol for these voters, since 0.07 s of it is distance. The first estimate, 0.41 and 0.80 s, was too low. So the median's target is at the floor, and is missed by the servers' cryptography and syncs.

| Not built | Gain | Why not |
| --- | --- | --- |
| Invite to the rerun as soon as a jam shows, and eject the cheat later | 48 ms of the p99 | A credential would be in two runs at once, which the line rules out everywhere else |
| Find the cheat by halving the ring | About 12 ms of it | A second way to blame |
| Have the slowest few of each batch lodge, or split a rerun by speed | About 25 ms | It hides ballots less well for a gain that nobody notices |

With a patience of 3 s (`rush-patience-3.json`), the p99 of `steady_wait_s` was 3.66 s at b572e809, and 79% shuffled jointly. The model has 3.67 s.

## From the close to the total

| Step, median | Two towns | The slice, whose 19 lanes fill its cores |
| --- | --- | --- |
| The close is logged | 29 ms | 36 ms |
| The holders record the last batch | 105 ms | 342 ms |
| Both mixes | 84 ms | 300 ms |
| The transcript is logged, and the log sealed | 43 ms | 158 ms |
| The holders record the closing, and give the share | 84 ms | 155 ms |
| The opening is logged, and the seal signed | 39 ms | 58 ms |
| Each level of the rollup | 50 ms | 50 ms |

So a calm close takes half a second. Two things add to that, side by side.

**The last dropout.** Somewhere in a rush a voter comes back just before the closing time and falls silent again. Her lane waited 3 s, which is the longest that a client stays on a dead connection. But a client is that patient only after earlier silences.
The lane now waits as long as this visit's client would take to dial again, which is 1 to 1.7 s. Her first request to lodge gets only the time that she should need, and if she is there she joins again and has the rest.
The total at the full size fell to 2.4 s with a first form of that, which waited up to 0.6 s more. A dropout who returns just after the closing time finds fewer lanes open.

It was 3.04 s in the next run. Six towns with six times the dropouts showed a way to that: each wait lets other dropouts in, and the connection of one of those breaks, which began a wait of 3 s. A voter who returns unawaited after the closing time now begins none. That is not measured at the full size.

Not to wait at all would cost the vote of one who has only changed networks. One who is back before the closing time, and hangs up without a goodbye, still gets 3 s, as `TestALaneDoesNotCloseOnAPunctualVoterWhoIsLodging` demands.

**The work.** A lane's close is ten entries in five offices, some 400 messages and two mixes. That took 0.2 to 0.36 CPU-seconds without IFMA, of which about 40% were cryptography and a sixth the handshakes of links that only large entries use.
The rush has about 190 lanes, so on one machine of 32 cores that alone is over a second.

An overloaded close also fed itself, since every wait for a holder was fixed. To show that, 84 replicas with 48 lanes were moved onto one core just before the close.

| | Requests to mix | Batches shown | Requests to record a closing | Total |
| --- | --- | --- | --- | --- |
| Needed | 48 | 144 | 432 | |
| Fixed waits | 623 | 880 | 8,997 | 52 s |
| Waits that grow with how long the earlier steps took | 71 | 984 | 463 | 21 s |

Those are single runs beside other work, on a core that idle replicas half fill, so the counts say more than the totals. Followers now also repeat a mix only after 4 s. With 2 s for each piece of cryptography, a simulated batch has at most one request from each replica, where it had nine in all.

We also tried to show a batch to only one replica of each holder in a round (7b66878a). Side by side, that made 700 showings in place of 988, but 108 requests to mix in place of 67, and took 27 CPU-seconds against 24. An earlier run of it had taken 44. It is gone again.

## A silent machine

In `silence.json` the slowest are the members of a run whose leader falls silent. They took 0.75 s to notice. A door now beats every 250 ms just after an invitation, and they leave after 0.5 s. That costs one more frame for each voter of a run, so large offices do without.
By itself it took the median from the first invitation to the receipt from 1.40 to 1.26 s, in ten seeds of `BenchmarkSilence`.

At a round trip of 200 ms the floor for such a voter is about 1.6 s: 0.1 to the invitation, 0.6 to notice, 0.5 to dial and 0.4 to run. Only a second open connection would lower it. The p99 is near the middle of that group, and so depends on how many of the faults meet a run.

At the full size `service_faulted_s.p99` was 1.96 s at 69f23adb, 1.49 s at b572e809, and 1.44 s with the quicker beats. **The target of 1.3 s is missed.**

The histories also showed batches of 35 to 37 for seconds after each failover. A dropout who came back named its run of the old term, and so was owed a rerun at once. Only a visit that began before the election is now.
