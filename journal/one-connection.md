# One connection for each voter

Superseded in part: [one-round](one-round.md) replaced its steps.

## The problem

Up to 0.5.0 a voter had two connections: one to its office by name, and one through a relay. The last release of tuning had left the p99 where it was. With phones and links
in the rehearsal it was 5 s. The second connection cost handshakes and round trips. Since the office knows each voter's round trip, anything that came back over it could be
timed, and most of some 70 timing constants were there to hide that. Three such leaks were open. A round for shares, and a blame that needed the voters, made up much of the tail.

Ballots already left the device before the vector did, so the voter needs no anonymous channel. It can hand them to its own office, sealed for a relay that only offices talk to.

## Options

| option | what came of it |
| --- | --- |
| Two legs, tuned further | The loser: `two-legs`, 7391054 ([baseline.md](baseline.md)) |
| One connection, to the office | Chosen, from bc41d6c and d2b9baa |
| One connection, to the relay | Not built. Every frame would cross two servers, and a relay's crash would drop the line |
| No commit step | Not built. The office and one voter could replace a batch's tokens and pass the audit |
| No reveal | Not built. A crash after the office had read a batch would leak by subtraction |

docs/performance.md had the runs at 554bb23. In `rush.json` the p99 is 0.43 of that of `two-legs`, the median 0.54, and the servers' CPU for a ballot 0.68.
A voter moves 17.6 KB where it moved 32.2. The total comes about 1.4 s later ([close.md](close.md)).

## Where the build left the paper design

| on paper | built | why |
| --- | --- | --- |
| The relay gets every vector, and sums | It gets the sum | Vectors are most of a run's bytes, and the leader sums them anyway. The price is that a jam that names nobody convicts no relay in public, since the leader chose the sum |
| Each replica opens each envelope | The leader opens them, and the issue entry carries each one's cipher | Key agreement is the leader's largest cost, and followers are spared it. HPKE hides its key, so `sig` has its own X25519 seal. A follower that finds a cipher wrong works it out itself |
| The office greets, and the voter joins | The join is the first frame, and rides in the upgrade | It saves a round trip. A join signs a fresh pad key and a secret salt, so it needs no nonce |
| A next join comes with the vector | Only a next pad key does | The request is already signed |
| Replicas pledge to a relay | Relays pledge to each other | One false heartbeat stopped a follower, and the leader could then subtract ([pledges.md](pledges.md)) |
| A refusal is final | The client asks a second replica first | One replica's word must not end a ballot |

The review of the built protocol found eight more holes ([protocol-review.md](protocol-review.md)). The traps were meant to be tests before the code. They came after it, each with a control, and found six further faults.

## Where the time goes now

This is from one run of `rush.json`, by the voters' own records.

| | median |
| --- | --- |
| From the last arrival to the invitation: the last voter's handshakes | 0.27 s |
| To the vector: the slowest phone's round trip and commit, or a silent dropout's time | 0.35 s |
| To the receipts: the slowest vector, two trips to the relay, two syncs and the way back | 0.38 s |

One voter in a thousand jams, so 8% of runs are rerun. That adds 0.65 s, where it added 1.4 s, and it puts a floor of about 1.9 s under the p99. Above it lie final
batches, which wait 0.6 s for whoever was connecting at last call, and villagers held as the reserve. Without both the p99 would be about a tenth lower, and more would be stranded.

The servers' profile is flat: TLS handshakes 28%, system calls 21%, the collector 7% and signatures 7%, alike in the largest office and a small town.

## Wrong guesses

- We expected the CPU for a ballot to fall to 0.8 or 0.9. It fell further, but partly because `two-legs` has the plain server, which charges more for each connection.
  Against 0.5.0 with its hand-written server, a ballot in a small office costs more than it did ([transport.md](transport.md)).
- We thought that the new steps cut three times as many honest voters: 86 to 115 in a rush, against 26. In the run that we read, not one of the 115 had been too slow. All had committed
  to a run that fell under the floor, and *again* did not say which had happened. It now does, and the rush cuts none. Of 481 in one run of `storm.json`, 459 had
  only dialled again after a failover, and were served by that same run. The report no longer counts those. The other 22 were real, at an office whose leader came back with an old disk.
- We took the first comparison on a machine whose host was busy. `two-legs` collapsed in two runs of three, and the new design had p99s of 3.25, 6.46 and 2.26 s. The rush needs about
  20 cores with its voters, so a busy host measures mostly that.
