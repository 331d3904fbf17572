# A lying replica and a voter can cast a copy of a stranger's ballot

**Found by** a model that read the protocol (`strangers-ballot-is-copied`). It is still open.

**Cause.** A ballot is true in any run. A leader can drop a run once it has opened its envelopes, and hand one of the ballots to a voter for the next run.

**A wrong guess.** [An earlier entry](../collusion.md) said that binding a ballot to its run takes a second round with every voter. It does not. The voter knows the secret of her token, and makes her deposit after she has seen the roster. So she can add an **endorsement**: a signature of the run by the token. Nobody else can endorse her ballot for another run.

**The attempt.** [This patch](strangers-ballot-is-copied.patch) adds 64 such bytes to each envelope, and a replica saves only endorsed ballots. In the simulator the marked test then passed: the copy did not count.

**Why it was not kept.** A voter commits to her envelope before the roster, so the endorsement cannot be under the checksum that protects the envelope from the relay. A relay that changed one byte of it cost one of 40 voters her vote for good: her entitlement was spent, and she had no receipt. The relay knows whose envelope it damages, so it could pick its victims. That is far worse than the copy. The patch also leaves the endorsement unencrypted, which a real one must not, since the relay could match it with the public tokens.

**What might work, and was not built.** A run with a false endorsement would be void as a whole, which costs nobody a vote. But then any voter could void every run unblamed. So the office would have to prove to the relay that one envelope's endorsement is false, and the relay would open the deposit that holds it. That is a third trip to the relay and a new kind of verdict, in both recounts, and one more signature to check for each ballot. So this bug is not shown to be a limit of the design.

## The check

A model that had not written the attempt applied the patch to the commit that added it, and got both results again: the copy did not count, and a relay cost one of 40 voters her vote.

It saw a second way, which was not built either. The copy works because only the leader sees what a failed run held. A relay could hand each mixed run to a majority of the replicas before the leader gets it, and they could refuse its tokens in any other run. No honest device uses a token twice, so nobody honest would be refused. But every run would wait for one more round trip and a write to disk, and the replicas would have to open each failed run. With two ways untried, the bug stays a known issue.

## The second way, built far enough to measure

[This patch](strangers-ballot-is-claimed.patch) has the leader log a **claim** before it asks for a run's envelopes. The claim has the run's polynomials, which the leader knows by then, so no replica has to open a failed run. The relay gives out the envelopes only for a majority's signature of that claim. No later run saves a token whose tag an unissued claim has. With it the marked test passes.

Its test `TestWhatAClaimCosts` has 900 voters come to a town in one second, under three seeds, and gives the simulated time from a voter's invitation to her receipt. Every message between two servers takes the same time, also within an office.

| One way | Median without | With | p99 without | With | Messages | Bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 1 ms | 220 ms | 228 ms | 237 ms | 246 ms | +15% | +2.4% |
| 10 ms | 319 ms | 386 ms | 335 ms | 403 ms | +16% | +2.7% |
| 25 ms | 484 ms | 659 ms | 498 ms | 675 ms | +11% | +2.3% |

So each run waits about seven more one-way trips, and takes a second entry, with its syncs at every replica and keeper. A claim that passed the keepers by might need only two to four trips. That was not built, and a restore would then forget claims. No figure is from real processes.

The patch is not whole, and what it lacks costs more:

- A lying leader knows a run's tags before its followers do. It can claim them under a made-up run, and the true run then saves no ballot while it spends its members' entitlements. So each replica must check a claim's whole transcript, and a run that meets a claim must be void and not issued.
- Then any voter can void runs, by using the token of her own failed run again. To blame her takes a new offence, with evidence that names the claim, in both recounts.
- A claim is never forgotten, and each later run must be held against every failed one. A leader can make those at will.
- A run that waits for its claim has no time limit of its own.

## A third way, sought in vain

A way that costs an honest run nothing must tie a ballot to something that its voter knows before she joins, since her promise fixes the ballot then. These were reasoned through, and none was built.

| Tie the ballot to | Why it fails |
| --- | --- |
| The term, or a time slot | The leader drops one run and starts the next within either |
| The voter's pad key or credential | The ballot is public, so that shows whose it is |
| The relay's mix key, which serves one run only | This would work. But the batch is not formed when she joins, so she would make her proof and her promise only after the roster's key has come. That is the second round with every voter |
| The relay's memory of what it gave out | The relay sees no token, and the colluder puts the ballot in a new envelope. The leader can also choose another relay |
| An endorsement, under a second checksum in the vector | The relay supplies the pads toward dropouts, and can shift a checksum that no commitment covers. A second commitment in the answer stops that. But one made after the roster lets the last voter, with a leader and a relay, spoil a chosen ballot, which the promise prevents today |

## The case for a limit

The harm needs a lying leader and a voter, who gives up her own choice for one that neither knows. The copy is the only use of that ballot, since its maker votes again with a new token. Each voter still has one ballot, and the total is the sum of the log. What they gain is one more ballot with a stranger's choice, which shows that choice only as far as the total does. Both attempts that stopped it let one liar cost honest voters their votes, unless every run pays for more.

## The check of that case

A model that had not written the case applied the second patch to the commit that added it. The marked test passed, and the medians and p99 with a claim were those of the table. It agrees with the account of the harm.

It does not agree that this is a limit. The second attempt has not failed: it stops the copy, and each thing that it lacks has a remedy that is named above. The relay's mix key is said to work too. So fixes exist, and the case is that they cost more than the harm. That is a reason to leave the bug open, so it stays a known issue.

It tried one more way on paper. A voter who votes again could put a revocation of her old token in her new envelope, which costs no round trip. But that ties her new token to the failed run, and the leader knows the members of both runs. It would bring back the leak that a fresh token for each run prevents.
