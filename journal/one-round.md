# One round

Current. It replaces the rounds of [shuffle.md](shuffle.md), [deposit.md](deposit.md) and [pledges.md](pledges.md). The last commit with two rounds and encrypted choices is e4c05b5, and b660f64 is the change.

## The problem

A run asked each voter twice: for a commitment, and then for the vector. Each round ends when the slowest of 100 phones has answered, or when the deadline of a silent one has passed, and 95% of
full batches have a silent one. A jam doubled both. [The model](roofline.md) put that protocol's floor at a p99 of 1.9 s with the page of 0.6.0, and 1.4 s with the best page that we could imagine.

The first round was there for one reason. Without it the last voter, helped by the office, sees the sum of the others and picks a vector that replaces all their tokens.

## The choice

A commitment to the *unpadded* vector needs no roster. So a device makes it before Cast and promises it in the join, and the relay checks that the sum opens the sum of the commitments.
This is sound only with [encrypted choices](encryption.md): otherwise a relay and one voter could have a dead run's ballot published, and read it.
With nothing to hide about a dead run, the spare ballot, the hold, the reveal, the pledges, the three proofs and the finisher all went. A run is one entry of the log.

| question | options | what we took, and why |
| --- | --- | --- |
| How to blind the commitment | A scalar that is padded modulo the group's order; or three more entries like the rest | Three entries of 127 bits. The vector then has one kind of number, one pad and one addition, for 19 bytes more |
| How to keep a transcript from showing which envelope is whose | A salt of its own; or the pad key's secret | The secret, which is in the deposit already. Evidence shows it only for runs that issue nothing |
| How to blame | Open every member's commitment; or check the form of each vector first | Two passes. Form takes hashes and field arithmetic, and names the ordinary jammer. Only if that names nobody are the commitments opened, at a multi-scalar product each |
| Commitments in constant time | Always; or not for simulated voters | A real device hides its tag's timing. Thousands of simulated voters in one process use the faster form, which gives the same bytes |
| The offer for a rerun | Always sent with the answer; or only if it is ready | Only if ready, or a whole batch would wait while one phone computes. See the mistake below |
| When the wallet is written | Before the answer; or with the join | With the join. The disk then has the whole wait in line, and the answer waits only if it has not finished |
| How a voter who comes back learns its run's end | It names the run; or it says only that it is unsure | Unsure. The leader looks up where that entitlement was spent, so a wallet that was written before the answer is enough |

## What each step gained

`rush.json`, seed 11, with servers and voters on separate eight-core machines. Each row is one run, and none broke a promise. `two-rounds` gave 2.21 to 2.89 s on one machine of 32 cores.

| after | machines | p50 | p99 | stranded |
| --- | --- | --- | --- | --- |
| one round, with the old page's times (9ec24f3) | 8 | 0.71 s | 1.86 s | 31 |
| arithmetic in bulk, and a shorter wait for dials at last call (df684c7) | 8 | 0.65 s | 1.64 s | 31 |
| the page prepares before Cast; half the slack; an early final batch (d3e736b) | 8 | 0.60 s | 1.60 s | 51 |
| about the same code with twice the machines (921cac0) | 16 | 0.52 s | 1.43 s | 47 |
| a rerun's offer is made in the line; [the final batch](roofline.md#the-final-batch) starts at last call | 16 | 0.50 s | 1.30 s | 47 |

Of those whom the last two runs stranded, the ones that we read had all vanished from a run and come back after their office's final batch. On the same three seeds, `two-rounds` stranded 48, 72 and 31, and this release 79, 87 and 48.
We did not separate the causes. The final batch starts sooner, and a phone that comes back must prepare before it can join.

## Mistakes

- **We let evidence bar the tags that it shows.** A jam's evidence says who drew which tag, so we had replicas refuse those tags for good. But evidence needs no roll and no relay. A leader alone could forge some
  that showed the tags of a sound run, log it first, and so spend 40 entitlements for 1 saved ballot. [The review](protocol-review.md) found it, and the rule is gone.
- **We thought that an offer for the rerun would nearly always be ready.** A voter who comes back after dropping out has had no time before Cast, and is 6% of a batch. So nearly every jammed batch had some, and in a town
  the rerun waited a round trip for their joins. The client now prepares in steps while it waits in line. The gap from a jammed run's start to its rerun's fell from 0.56 s to 0.40 s at the 90th percentile,
  and the jammed voters who took over 1.1 s from 0.95% of all to 0.14%. We could have let the rerun leave them behind, in three lines. That would have cost each of them seconds that `service_s` does not count.

## Considered, and not built

| idea | why not |
| --- | --- |
| A checksum that is a sum of hashed points, in place of 24 entries | It saves 400 bytes a lane, and costs a phone a hash to the curve and each replica one for every ballot |
| Finding the jammer from proofs, so that the run goes on without it | The model gives 0.08 s at the p99. It needs a proof of form from every phone, or a second party who sees each vector |
| Running the final batch ahead of last call, and again for each newcomer | Each run is two more chances to drop out, and a dropout at last call is stranded |

## What it costs

A simulated voter now makes two sets of ballots and commitments. On 32 cores without AVX-512 IFMA, servers and voters together then needed 33 cores, and the rush collapsed: its p99 was 47 s. We had measured only on machines
that have those instructions. [generator.md](generator.md) has the cure. A real phone pays 0.25 s times its slowdown, before Cast.
