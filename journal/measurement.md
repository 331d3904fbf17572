# Measuring a vote

All figures are from a 32-core Xeon 2.8 GHz VM that other jobs were loading, so compare only those in one table.
"The probe" is town.csv with ten times the electorate, 600 voters a second for 14 s, two referenda, round trips of
20 to 200 ms and 2% dropout.

## When could a batch have started?

The headline, `service_s`, runs from the moment when a voter's batch could have started. That moment is not observed,
and each easy stand-in for it hides some of the system's own delay. One run of the probe on ten busy cores, with the
first two rows computed from its history:

| the start is | p50 | p99 | what it hides |
| --- | --- | --- | --- |
| the batch's first invitation | 1.72 s | 4.59 s | all time in the queue, so an office could look fast by starting late |
| the arrival of its last member | 1.88 s | 5.28 s | slow handshakes, and any voter whom the office passes over |
| the arrival of the n-th voter then waiting (kept) | 2.06 s | 5.52 s | |

The last row also counts 23 unserved voters as 1e9. It needs every voter of an office, not only a batch's members, and
that shaped the design for several machines. A machine reduces an office that it has whole to histograms. For an office
whose voters are split, it sends each voter's spells in the queue, in whole milliseconds, and the merge does the sum.
Splitting cannot be avoided: the capital alone takes more than one four-core machine of voters. With lanvale.json on
128 such machines, 10 offices and 712,000 of the voters are split.

Where the definitions left room, the reading that is harder on the system won:

- No batch could start later than it did. Otherwise a short batch that starts early would earn negative time.
- A fault excuses a wait only while it is in force, and at a relay only if the voter dialled that very replica. To know
  which replica a "leader" fault hit, each machine asks for itself, and stops asking just before the fault is due.
- A heal restarts the clock of `total_s` only if the fault left an office without a majority.
- Memory is each process's peak. `slow` delays both directions.

## Recounting from the voters' side

The audit shows that a log keeps the rules. It cannot show that the log holds what voters sent. So each machine counts,
by option, the ballots that its own voters cast and that are in the log, and the merge requires the seal to equal the
sum. One small table then finds a stuffed ballot, though no machine has seen all the voters.

gauntlet.json found a fault at once that the public scenarios cannot, since all their referenda close together: told
that one referendum had closed, the client gave up the others too (67 of 1,068 voters). No promise was broken, and only
`voters.unserved` showed it.

## A rehearsal that was easier than life

Up to release 0.5.0 every simulated voter was a fast native program, and replicas were no distance apart. A spent
entitlement whose ballot never counted was no violation either: `followers-cut-spans-close` lost 335 of 2,219 voters'
ballots in one run, and would have passed. The figures in this section and the next two are from an AMD EPYC.

**Distance.** A link is delayed in the process that dials it, since only that end knows the other's address. Three
ways were at hand:

| way | why it lost or won |
| --- | --- |
| The wrapper that faults use | It copies through a pipe in pieces of 4 kB with four goroutines, and holds 1 MiB. Not timed |
| The voter's line, which has no goroutine | It times a packet only when its reader comes back, so a busy replica would pay its own wait and then the delay again. Not timed |
| A queue each way, on the kernel's timer (kept) | A link of 4 ms takes 4.3, and echoes 390 MB/s |

Go's own timers count whole milliseconds in an idle process, which is too coarse for 2 ms each way.

**Lost voters** are found by the members of each audited batch, and not only by what the voter heard. A voter who
vanishes after the vector hears nothing, and is just as lost. A seal excuses one only by that voter's own request. Its
bare count of those not served would let a few hundred stranded voters hide as many lost ones.

## One checker

Two programs held the same history to the same promises. `checker/` had 2,638 lines and its own parsers, and ran only by
hand. `rehearsal/check` had 389 lines and fewer rules, and ran in every rehearsal.

| keep | for | against |
| --- | --- | --- |
| `checker/` | It shares no code with the product | It needs every machine's history in one place, some gigabytes at full size. Its recount repeats both the audit and the JavaScript verifier, so each new format is written three times |
| `rehearsal/check` (kept) | It runs on each machine's own voters, and leaves the logs' rules to the audit | It trusts the product's parsers. The JavaScript verifier is now the only second reading of the formats |

The rules that only `checker/` had were moved over, with its watching of the replicas. It is last whole in a2cffbc. Its
rules about the relayed leg went with that leg. Two rules changed. Proofs are fetched for as many ballots as a scenario
asks, where `--live` fetched all. The lists of allowed status fields and metrics were copies of the manual, so a test now
reads the manual itself.

Two of the moved rules were wrong for one connection, and rehearsals showed it. A voter hears the members of its run, of
whom a lane may have fewer, so `anonymity` now comes from the audited logs. And a refusal as *not open* may arrive just
after the opening, which leaves nobody unanswered.

## A city on a hundred machines

Each machine used to audit every office in which it had voters. city.json spreads one office's 1.3 million voters over all
of them, and an audit reads about 2 kB a ballot: some 5 GB for each of a hundred machines, from three replicas. Now one
machine audits the office, and the others fetch only their own voters' batches. They cannot see a batch's members, so a
member without a ballot shows in the merge, as a token that no voter accounts for.

Voters share a machine, and so their checks, by the time at which their joins should arrive. That was still put at 3.5
round trips, although the native client had since saved one. The history of a small city gave medians of 2.1 round trips
until a native client sent its join, and 3.2 for a browser, besides its computing. With the join in the upgrade both take
two, and the plan allows for that and for a slow device.

A profile of browsers at 250 voters a second showed 5.4 ms a voter, and nothing cheap to cut. TLS handshakes take 30%,
over half of it for X25519 and ML-KEM, which is what makes them a browser's. The shuffle's commit takes 16%, system calls
14% and the scheduler 8%. `crypto/tls` has no way to use a client's key share twice. With one connection, at 600 voters a
second, a voter takes 2.3 ms, and the profile is as flat: handshakes 24%, the commit 17%, system calls 15%.

## The generator's cost

We planned on 3 ms of CPU for a voter, so that one machine could send the capital's surge of 6,300 a second. That was
wrong by half or more. The probe, one process of voters:

| generator | ms a voter | `service_s` p99 |
| --- | --- | --- |
| each agreement shared between its two ends, 16 processors | 7.5 | 2.03 s |
| and found as (ab)G from both secrets, by a fixed-base product | 6.0 | 1.99 s |
| the same on 4 processors | 5.1 | 3.01 s |
| the same on 3, which are saturated | 4.4 | 5.55 s |

Each row is one run. Fewer processors save CPU partly by making the members of a batch wait for each other, which real
voters do not. Skipping TLS or the envelopes would be cheaper, and would no longer rehearse the real client.

A second attempt at 3 ms also failed. It took region.json from 6.1 ms a voter to between 4.1 and 4.7 in four runs. The
figure is highest on a quiet machine, where each wake-up must rouse an idle core, so only runs side by side or one
after the other tell anything. Each row is one such pair, of 200 voters a second or of 25 s of region.json:

| change | ms a voter | |
| --- | --- | --- |
| the delay kept under TLS by the leg's own reader, not by two more goroutines and a channel | 5.10 to 4.97 | kept |
| huge pages for the heap; a voter allocates 250 kB, much of it in `crypto/tls` | 3.91 to 3.61 | kept |
| stacks never shrunk | 4.99 to 4.77 | kept |
| processors that double when goroutines wait and are given back after 30 ms, against a fixed 4 | 5.18 to 4.91 | kept |
| processors limited to 1.5 for each core that the process gets | 4.85 to 4.28 | removed in 1e61882 |
| the same, down to one processor | 4.85 to 3.87 | 30 ms more at p50, and 60 ms at p99 |

We expected most from the first row, since its goroutines had 10% of the profile. Nearly all of that was the kernel's
own work of sending. The fifth row cost no time on a quiet machine. But a process that shares its cores never gets
enough of them to earn more, and beside other work its p99 was 10 s where a fixed 4 gave 2.8 s.

What is left is flat: the scheduler a fifth, TLS handshakes a fifth, the kernel's TCP a sixth, agreements a tenth.
Larger tables of multiples would make agreements quicker, but no library offers them. `filippo.io/edwards25519` takes
11.7 µs for the product where curve25519-voi takes 8.0. Reading a voter's history takes the parent 23 µs.

The capital had two faults of its own. The memo held agreements and secrets in one table, so at the surge's rate it
forgot a secret within a second or two. And voters were dealt to processes in order of arrival, while batches form in
order of joining, three and a half round trips later. Secrets now have their own table, and blocks of 8,000 follow the
expected joins. That holds only while the machine keeps up: in the surge joins come out of order, and the slow
agreements were 9 to 11% of the profile with blocks of 4,000. Running the voters at a lower priority made it worse.

At 2,100 voters a second the capital takes 10 cores for its voters and 5 for its replicas, so its surge needs about 45,
and the kernel left a sixth of the 32 idle even with 60 threads waiting.

On too few cores waits do not grow gently: steps time out, runs go void, their voters come again, and the extra work
feeds itself. storm.json, with other jobs on the machine, served 28% to 70% of its voters on five seeds, with no
violation. At a quarter of its rate the generator kept up, and 97.5% voted. The report now says so when the generator
has lagged.

A higher GOGC was the first way to make collections rare. Under overload, with every voter waiting, it took each process
of voters past 2 GB, so an untouched ballast replaced it. One run fell to no receipts at all just after the `rewind`,
and we suspected the harness's copy of the disk. It was not seen at that point of any other run, and the machine's disk
was under pressure from other jobs then.

## Faults without root

Packet filters and network namespaces need root, and a proxy between replicas would tax every run. So a hidden command
wraps the replica's dialer and listener, and only in offices that a network fault will hit. A cut holds bytes and then
delivers them, as TCP does. It cannot drop a SYN: an isolated replica's kernel still accepts, and the silence begins
with TLS. An accepted connection does not say who dialled it, so an uplink is cut in the dialers of both offices.

## A clock that jumps

Two timed runs of the region, one of each release, reported seals from before the close, by 1 and 22 s. Their host had been starved, and two more runs had voters refused as *closed* with a total in no time.
We take it that the virtual machine's time of day was set forward, since offices close by that and the rehearsal times by a steady clock. We could not confirm it afterwards, so the report now says when
the two clocks have parted. Those runs were discarded.

## Two rehearsals that said nothing of the product

A run on one machine once showed seals before the close, in two releases alike, and we suspected that its clock had been set. Setting a clock by 2 s during a rehearsal
gives 20 violations, and the report's note names the cause.

Lanvale on 49 machines of eight cores collapsed twice. At half the arrivals it kept them 49% busy, tunnels included, so the full rate could never have fitted. Once the simulated voters lag
they time out and come back, and their machines stay full. A first run at half had a p99 of 24 s, with one machine 95% busy where the others were 50%, mostly in the kernel. Without that machine it was 3.8 s.

## Old failures, run again with 0.8.0

Five rehearsals of earlier releases had failed without an explanation. A model ran their shapes again, cut down until two cores were 90 to 99% busy, on 7 or 12 offices. None of the 16 runs broke a promise.
They were far smaller than the first ones, so they explain nothing, and only fail to show those faults again.

| what had failed | run again | runs | result |
| --- | --- | --- | --- |
| [Tokens after the hard stop](overload.md) | 900 voters a second across the close, of whom a third were served | 3 | Each reached the hard stop, and none had such a token. [Late messages](bugs/one-wrong-clock-rules.md) could cause one, and that is mended |
| [Violations whose text was lost](encryption.md) | A rush of 170 a second | 3 | None |
| [A punctual voter told *closed*](open-connection.md) | A rush of 25 s, at 120 a second | 6 | None |
| [No audit of the city](city.md) | Eight added doors and a killed leader, at 100 a second | 1 | The audit passed. `city.json` itself still has no verdict |
| [Voters who timed out](brisk.md) | Silent leaders and followers, at 120 a second | 3 | None timed out |
