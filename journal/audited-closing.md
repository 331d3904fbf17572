# A holder audits the closed log

## The problem

A holder opened one sum for each town and question, and could not tell what it was a sum of ([false-closing](bugs/false-closing.md)). [keys.md](../docs/keys.md#the-audit-before-the-share) describes what was built.

## Choices

Only the options in bold were built. The others were weighed on paper.

| Question | Option | Why, or why not |
| --- | --- | --- |
| Who audits | Each recorder, before it records | A majority of each of four recorders: 8 to 12 audits and copies of the log |
| | **The one replica that gives the share** | One audit. Any holder's replica could give away the whole key, so it is trusted for this anyway |
| What it is shown | Its copy of the log, as a keeper | No bytes to send. But the copy has each envelope with its cipher, so a holder that was the run's relay would link the run |
| | A sample | One false term makes any sum |
| | **The roll, the log's entries and the transcripts** | They are public after the seal, and the audit's code reads just those |
| How it gets them | From the public API, with `audit.Run` | It blocks and starts goroutines, so the simulator could not play it, and it needs three round trips before the first check |
| | The town pushes | One round trip fewer. But the town would have to know the holder's queue, and which roll it has |
| | **The holder asks for numbered pieces, each with its Merkle proof** | Any of the town's replicas can serve any piece, and a lying one spoils nothing |
| When | While voting goes on | It would hide nearly all the time. But the sealed order is not known before the close, a holder would see when each batch came, a mixed transcript is secret until the close, and the work would have to survive restarts |
| | While the embargo lasts | Not built. It would help only where one town closes much later than the others |
| | **After the all-clear** | The share's question and its repeats needed no new state |

## What it costs

These are three runs of each program in turn, on four cores of a busy 32-core AMD EPYC VM with a load of 30 to 50. Tests ran on the same cores at the lowest priority. "Before" is 618a5246.

| Vote | `total_s` before | After | All servers' CPU-seconds before | After |
| --- | --- | --- | --- | --- |
| `town.json` without its fault and its hostile voters: six towns, three questions, 5,240 ballots | 0.53, 0.56, 0.48 | 0.60, 0.61, 0.62 | 8.0, 8.2, 8.3 | 8.9, 8.8, 8.6 |
| `capital.json` with one question and 700 voters a second for 40 s: 27,854 ballots, nearly all at a city with a roll of a million | 0.34, 0.32, 0.32 | 1.45, 1.18, 1.30 | 38.4, 38.8, 35.8 | 42.4, 41.6, 39.1 |

So small towns lose about 0.1 s, and that city 1 s. Its roll is a large part of that: building one of a million keys took 0.5 s by itself. No vote with 600,000 ballots was run. At the audit's 24,000 to 41,000 ballots a CPU-second they would take 15 to 25 CPU-seconds, on up to eight cores.

The bytes on the links were not counted. They are about those of an audit, which read 4.5 MB in the first vote and 54 MB in the second, of which 34 MB are rolls. In the simulator a piece with 256 entries of runs has 160 to 180 kB.

A holder's heap holds 92 MB for a roll of a million, 21 MB for 600,000 tokens, and 80 MB more if all were lodged. Those three were measured apart from a server.

`referendum rehearse scenarios/rush.json --seed 110501` ran three times on each of two commits, in turn, on 32 otherwise idle cores of an AMD EPYC. The later commit also has every other fix between them.

| | d73d09d2 | cc53139c |
| --- | --- | --- |
| `total_s` | 23.63, 3.94, 3.81 s | 6.71, 4.61, 6.07 s |
| `service_s.p99` | 3.40, 0.98, 0.99 s | 1.09, 0.99, 0.99 s |
| Servers' CPU for a voter | 7.05, 5.75, 5.80 ms | 6.27, 5.96, 6.04 ms |
| Seconds for which the cores waited for their host | 227, 11, 11 | 96, 17, 13 |
| Counted, of those who stayed | 99.97% in each | 99.97% in each |

Without the first pair, which the host disturbed, the total comes 0.7 to 2.3 s later, and a voter costs 4% more. **One run of each commit failed,** the earlier one's first and the later one's last. In both, one town's seal said `cut-short` although nobody was kept out. So [the false mark](leads.md) is still there.

The next things to try are to send the roll before the close, and to audit while the embargo lasts.

## What a log that passes can still be

| The town tries | Result |
| --- | --- |
| A sum that is not the log's, or has weights | Refused |
| A copy of a ballot, or one that is re-randomised | Refused. A token counts once, and a ballot's proof is bound to its token |
| Ballots of its own | Refused, unless credentials on the roll have signed for their tokens in a run that a relay signed, or in a batch that a holder mixed |
| A run together with its repeat | Refused, since a voter gets one token |
| One ballot of a run, with the rest left out | Refused below half a floor. Above that it passes, since a cheat's ballot is missing in just the same way |
| Leaving out a batch of lodgements | Passes, from the end of the pool. See below |
| Leaving out runs | **Passes** (`town-counts-one-batch`) |

So the one sum is of ballots that are anonymous within their batches, and it tells no more than the counts of all batches would. Accomplices change that, since [a ballot is true in any run](bugs/strangers-ballot-is-copied.md). If thirty of them cast the ballots of a failed run, beside its repeat without one voter, every choice but hers is in the sum twice. That was only reasoned.

**Why half a floor.** A run of exactly the floor with one cheat has one ballot fewer. To ask for the whole floor would let that one voter cost a village its count. To ask for nothing lets a town read one ballot, although not whose it is. With half, it takes 16 cheats of 30 to stop a count, where eight already break a batch's secrecy. The rule also helps where a ballot's owner is known, from a relay or from her receipt: the town then needs 14 more ballots whose choices it knows.

**Why runs cannot be demanded.** The keepers' chain is of encrypted entries, and the town chooses what they hold. It says nothing of the sealed log unless it is opened, which would link the runs. A relay could log each run that it has mixed, but an honest leader's death voids such runs too, so the holder could demand none of them. And a town that plans ahead serves nobody but its victim's batch, so that its log is whole.

**Why recorded batches are not demanded.** That was built first ([the patch](audited-closing-recorded-batches.patch)), and its tests passed: a holder refused a log without a batch that it had recorded. But an honest town that has accepted a loss of data must be able to seal without such a batch, or all its other ballots are lost too. Its log has only its own word for that loss, which a liar can give as well. The rule would be worth having if the officials' signed order stood in the sealed log. Even then it would stop only a town that turns liar late, since one that plans ahead has no batch recorded.

**A missing ballot could be made provable.** The town would show the hashes of a run's envelopes, which the transcript's checksum fixes, and open the bad ones. That is a new proof in the log and in both recounts, and it would not stop the town from choosing one run.

## What is left of two other bugs

- **A town that keeps its codes** is no weaker than before. It fills a batch with 29 of them, closes a log of that batch alone, and subtracts its own choices. It no longer needs a false sum for that. Only codes that the town does not know end it.
- **`two-stand-ins`** now needs two logs that both pass. A run and its repeat without one voter are such a pair, and the marked test uses them.

## What went wrong

- The first tests of second sums passed for the wrong reason, since their forged closings had no log. The simulator now takes the start of an audit for a share.
- On the slowest line the followers asked a second holder after 20 s, and pieces came twice. An auditor is silent there until a piece is whole, so a full line now excuses it.
- The roll's piece can come last. The auditor then gave no sign for 20 s, and after a failover the new leader began again elsewhere.
- When the auditor died, the leader and a follower each picked another. Followers now wait for two more warrants.
- At first each piece renewed the town's patience. A lying holder that asked for one piece every 100 s could then have held a city for 65 hours. Each auditor now has a fixed time. The three replicas of a lying holder can cost 21 s and 0.3 s for each piece, and 14 min more if they feign a full line.

## What is not bounded

A piece has the transcripts of all batches in its 256 entries, and must fit a message of 48 MiB. Batches without a single true ballot can break that. It takes some 3,600 cheating lodgers in a row under a question with 32 options, and 32,000 with three. That was only worked out.
