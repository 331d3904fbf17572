# Taking round trips off the path

Superseded by [one-connection](one-connection.md).

## The problem

With R the slowest round trip of a batch, 200 ms in the rehearsals, a run needs about four of them:
commit, vector, shares and the hold. It took nearly six, partly because every member dialled the relay only when invited. Those
handshakes also fell into the burst at last call ([last-call.md](last-call.md)). A jam added a new connection to the office and then all
that again, and a run set out for a dead relay as readily as for a live one.

A busy machine hides changes of a tenth of a second. So `BenchmarkService` plays nine offices of 2 to 60 voters a second
in the simulator, 13,000 voters in all, and works out a rehearsal's figures with a rehearsal's code. Before any change it gave a
median of 1.45 s and a p99 of 2.1 to 2.3 s, where the region on 15 machines has 1.5 and 2.0 s. The simulator's dial had taken two round trips, and
takes the true three here.

```
go test ./internal/lab/simulation -run '^$' -bench Service -benchtime 1x
```

In the last four cases a server stops for 5 s, five times in the 90 s, and the figures are over all voters. Each is one
iteration, so a p99 rests on two or three batches and can move by 0.3 s with any change at all.

| service, s | before (c4ddba5): p50 | p90 | p99 | after (ebbaca0): p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 1.45 | 1.59 | 2.28 | 1.33 | 1.48 | 2.34 |
| one voter in 1,000 jams | 1.48 | 1.71 | 3.32 | 1.35 | 1.64 | 2.89 |
| leader killed | 1.48 | 1.69 | 4.41 | 1.36 | 1.59 | 3.33 |
| leader loses power | 1.52 | 3.33 | 6.13 | 1.41 | 3.28 | 5.74 |
| relay killed | 1.46 | 2.06 | 3.84 | 1.33 | 1.50 | 2.81 |
| relay loses power | 1.47 | 5.68 | 6.77 | 1.34 | 1.56 | 5.99 |

Nobody was cut and no ballot came alone, before or after. Relays took 2.6% more connections in the calm case, which is about
the share of voters who drop out at their commit, and up to 6% more when leaders failed.

## Dialling the relay early

| question | options | chosen, and why |
| --- | --- | --- |
| How the voter knows the relay before the run id exists | name the relay in the roster; vary the roster until its id picks the one announced | Vary it. The formats stay, old clients go to the same relay, and the announcement is only a hint that cannot send a voter elsewhere |
| When to dial | on joining; shortly before the start | A second before. A wait can last an hour, and a handshake costs a relay twice as much alone as in a crowd ([transport.md](transport.md)). Final batches dial up to 5.5 s ahead, each office at its own time |
| How the office knows that the dial worked | the voter says so with its commit; it assumes so | It assumes so. A voter who says "I cannot reach the relay" has named the ballot that will come by another |

**The hold cannot simply trust the early connection.** We first let it, for a median of 1.30 s. Then we cut a relay off from voters
around the time of the early dial, in single batches of 40
(`go test ./internal/lab/unlinkability -v -run BeforeTheInvitation -trials 100`). Members who had to dial again
missed a hold that had no time for it: 11 batches of 60 were split, at z = 7.1. The hold now also lasts until five round trips
after the invitation, with no slack, and a voter replaces a dial that hangs. That split 7 of 100, where voters who ignore the hint had 15.
With one member at 1.5 s both had 17. It costs 0.03 s of the median.

The same test found a fault of ours. A relay counted its second of silence from when it read a watch, and so after
a pause of 1.8 s it let the nearest members time out. 3 batches of 100 were split, and none is now.

## A rerun

| from the first invitation to the receipt, for voters who ran twice | jam: p50 | p90 | leader killed: p50 | p90 |
| --- | --- | --- | --- | --- |
| before | 2.32 s | 2.99 s | 2.94 s | 4.59 s |
| with early dials | 2.43 s | 2.76 s | 2.89 s | 4.41 s |
| and the changes below | 2.26 s | 2.64 s | 2.02 s | 3.38 s |

- The slowest member joins a rerun last, so it could never be told in time to dial. Members now dial the same relay again as
  they open their keys, and the office steers the rerun there.
- Nearly every void run has a dropout, so the office waited out its whole deadline. The last few are now waited for by their own round trips.
- A relay asked about a dead leader's runs only once a second. The new leader now tells it to.
- Members then dialled the dead leader first. They now prefer a replica that signed the outcome.
- A new leader started a short batch after 750 ms, when the slower members were still on their way. In one test that left 25 of 60 behind.
  It now waits while they keep coming.

## What is left of the p99

`referendum rehearse scenarios/region.json` at df4bb73, once, on the 32-core Xeon VM while little else ran, had a p99 of 2.13 s, and no burst
at last call showed in its use of the cores. That commit also has cheaper simulated voters and servers. Its slowest hundredth, by `history.jsonl`:

| voters | cause | mean service |
| --- | --- | --- |
| 1,244 | held back for the final batch of a small office, or in it and waiting over 1.2 s for its start | 4.9 s |
| 418 | other final batches, most of which waited a second for a dropout who might be back | 2.2 s |
| 186 | a silent dropout in the final batch of an office that had seen none, which then waits 1.5 s more | 3.2 s |
| 161 | other batches, most with a hold that the relay had lengthened | 2.3 s |

The first three buy votes, and stay. The last bought nothing: in 5 runs of 2,551 the relay added 0.7 s for a cut that had not happened. That is
about how often both of a run's two witnesses drop out, so there are now three.

## Not built

| option | gain, by arithmetic | why not |
| --- | --- | --- |
| Carry the rerun's join, commit and vector over the relay's connection | 2R of a jam | The relay would see credentials, and the simulator checks that it never does |
| Send the join with the WebSocket upgrade | R of a rejoin | A join answers a nonce, and the time to that answer is how the office knows the round trip. Every timeout and the hold rest on it |
| Keep the relay's connection for the rerun | no time, and one handshake for 8% of voters | The dial runs beside the one to the office. Keeping it needs frames to tell the old run's news from the new |
| Name the relay in the hello | up to 0.15 s of a hold, when a slow voter joins last | The door does not yet know whether the client takes the frame |
| Hand envelopes to the relay before the outcome | R of every run | The voter could no longer check the crowd before it casts, and a member who is named missing would have cast a token that the office can read |
| Near a close, shorten the hold rather than void the run | the rerun | Built and taken out before it was committed. A slow voter who was told late would cast alone |
| Invite a final batch at last call, and start over if somebody then joins | 0.2 to 0.4 s of the region's p99 | Starting over is one more step at which 2% drop out, too late to come back. That is some 30 votes in the region |
| Leave the pad key at the relay, sealed for the office, so that a dropout's needs no shares | 0.07 s of most runs | A second way to recover keys, beside the one that is still needed for those who never reach the relay |
| Shorter waits for a silent relay or leader | up to 2 s of a loss of power | A voter who leaves a relay too soon is hidden among fewer, and more signs of life cost every voter CPU |

## Opening a leg in two round trips

With [deposits](deposit.md) the vector waits for the relay, so the last slow voter to join, who has had no time to dial early, sets the pace of most runs. Before building
anything we made the simulator's dial shorter, to see what each round trip is worth. One iteration of `BenchmarkService` each.

| service, s | calm: p50 | p99 | with jammers: p50 | p99 | a rerun's p50 |
| --- | --- | --- | --- | --- | --- |
| WebSocket upgrades on both legs | 1.21 | 1.78 | 1.24 | 3.10 | 2.54 |
| the relayed leg one round trip shorter | 1.03 | 1.68 | 1.06 | 2.97 | 2.02 |
| two shorter, as if the hello named the relay too | 0.97 | 1.73 | 0.98 | 2.66 | 1.84 |
| **both legs one shorter (f405d9b)** | 0.92 | 1.69 | 0.98 | 2.43 | 1.95 |

The upgrade carries nothing that a program needs, so ALPN names the leg. That alone gains nothing on the named leg, where the hello came with the upgrade's answer. A join needs
the term and a nonce first, and crypto/tls lets a server send nothing before the client's last message.

| where the hello could go | why, or why not |
| --- | --- |
| Nowhere: a join without a term | Neighbours check the term, against joins that are replayed after their keys were opened |
| A stapled OCSP response | Free for each connection, but a misuse that some library would one day check |
| **The term in the certificate, the nonce from the exporter** | Chosen. One certificate a term, and the join is bound to its connection |

We had rejected this above, because the hello is how the office times a voter. The handshake times it as well. Browsers keep the old way, and the rehearsal's voters take the new one,
so its figures are a program's. Its model of a line became simpler: it now delays every packet, and knows nothing of the handshakes.

## A rerun's last members

We first tried keeping newcomers from filling a batch ahead of the last members of a rerun, saw no change in the simulator's p99, and dropped it. A rehearsal's history
showed that this was wrong. In nearly every jam at a busy office, 8 to 39 members came back just after a full batch had left, and waited up to 2.9 s for the next. They were 1.1% of all voters, and so the p99.

A full batch now waits for them, unless the next would fill within 300 ms. It does so only after a blame, whose members are half a second away. After a relay's failure they may be seconds away.

| one voter in 1,000 jams: service p99 | before | after |
| --- | --- | --- |
| `BenchmarkService`, six iterations | 2.52 s | 2.38 s |
| a quarter of the region, side by side, seed 6 | 2.81 s | 2.60 s |
| the same, seed 7 | 3.38 s | 3.26 s |

A rerun's median rose from 1.86 to 1.97 s in the simulator, and everybody's p90 by 0.02 s. With seed 7, villages that hold their final batch back are 0.9% by themselves.

The same history showed final batches that waited 1.5 s for a silent member, on the ground that nobody had dropped out there, while other members had hung up in that very step. One who hangs up now ends that wait.
On the whole region that took the p99 from 1.80 to 1.53 s with one seed, and changed nothing with another.
An honest member who is a second late is then cut, as at any office that has seen a dropout. A review showed that this could void a batch at the floor, so that one still waits.
