# Four of six keepers

**This design lost to [spare keepers](spare-keepers.md), and is not merged.** Its code is [four-of-six.patch](four-of-six.patch). To try it, check out the commit that the patch names as its base, and run `git am` on the patch.
It was built twice. The first version was one rule for every size, and made small federations worse off. [The second](#the-second-version) mends that, and is no longer one rule. The patch is the second.

## The problem

Release 0.10.0 bought safety with waiting. An entry counted at two of up to four keepers, so a restart had to hear every keeper, and a town that lost two of them waited for its officials. The rule had two depths, fences, and automatic lists of offices and of single replicas. Followers took a leader's word on its usual path, so a liar beside an old disk forked the log.

The aim is that an office saves, elects, restarts and counts by itself after any two other offices are lost, or one of three operators. No receipt may be lost if the office and one keeper lose their disks together. No small federation may be worse off.

## The first version

A *keeper* is another office that stores a copy of the log, and a *witness* is one of its replicas. In short:

1. An office has six keepers. An entry or an election counts at a majority of the replicas of the office and of four keepers.
2. Every process starts *unsure*, since its disk may be old. It becomes *sure* once it holds an entry of a leader that has had a quorum since it started. A restore ends a process, so a sure one has lost nothing.
3. An office is *firm* if all its replicas sign, or a majority of sure ones. Four offices of a quorum must be firm.
4. An unsure process signs only for entries that were written after the leader met it. A candidate asks its backers twice.
5. Followers check the keepers' signatures for every entry and every election.
6. A restart, a restore and a rebuild take one path: fetch, then stand for election unsure.
7. A leader drops a keeper after 3 s of silence, down to two, and takes it back later. Both are Raft's joint consensus. If no quorum of the old set is left, every replica must sign a *waiver*. That is how the officials' order works.
8. If a town has six keepers, four of them record each batch, closing and extension, and any one holder then mixes or gives its share. The manifest fixes those six. The three that hold no key get no deposit.
9. `freeze` gives no operator three of an office's keepers where it can help that. It and `deploy hosts` name each operator whose loss would stop the others.

Logs of earlier releases need no conversion. Their lists are read as changes of keepers, and the first new election vouches for all before it.

## Where the first design had holes

The design began as a paper with two models. It had no sure processes. It called a replica *current* once it had copied from both its peers, and had each request name every process. Meeting the code and its tests changed these things.

| In the paper | Counterexample | Now |
| --- | --- | --- |
| A replica is current once it has copied from both peers | A provider with one replica of every office is lost, and the others are upgraded one by one. None can become current again, so every town stops at the fourth office. 0.10.0 goes on | A leader makes a process sure. Keepers need no new exchange with their peers |
| An election needs all three keepers in a federation of four | A keeper dies, and the leader fails within 3 s. The town needs an order, and 0.10.0 does not | An office whose own signers are sure has not been restored. It counts as one of the two offices that quorums share |
| If a liar splits the keepers in half, either half may elect, given proof of the fork | With two keepers, an entry counts at the first after the second was waived. The liar then has the second back a log without it | The other half must hold a fork that is no longer than the candidate's signed chain |
| The entry that drops half of the keepers needs every replica's signature | It counts at those that remain. The liar stands behind the entry before it, with keepers that were dropped by order and are back | Each vote names the voter's last change of keepers, and the candidate's log must cover that |
| A federation of five restarts with three of four keepers, and needs an order when two die at once | 0.10.0 goes on when two die. One cannot have both: after an entry has counted at two keepers, the restore of the office and one of those looks like a restart beside one dead keeper | It goes on, and a restart needs all four, as in 0.10.0 |
| Nothing is said of keepers that come back empty | The office and two of its keepers are wiped. They make a quorum with two that lag, and the ballots are lost in silence. 0.10.0 waits | An office that knows of its own loss counts no empty keeper |

Sure processes brought two holes of their own. Both are tests, in the model and on the replicas, and each loses an entry when its step is taken out.

- **An entry on both sides of an election.** Replica 1 signs an entry, is restored, and helps to elect replica 2. The keepers forget that election, one wholly and one on a single disk, and then sign the old entry. Hence the first half of line 4.
- **An election on both sides of an entry.** Replica 1 votes for replica 2, is restored, and helps the old leader to save an entry. The keepers forget the entry, and then take the claim. Hence the second half.

## Wrong guesses, and what failed

- **That the code would be much smaller.** It is not. The rule's package fell from 995 lines of code to about 770, and its cases from eight to one. But `replica` grew by as much, for the second round of an election, waivers and joint consensus. Small federations account for most of what is left beside the six-keeper rule.
- **That a process could be made sure by asking the keepers again.** A slow claim that its predecessor had signed can still be won afterwards. A new entry conflicts with any such claim, so the leader writes one.
- **Asking every witness twice in each election.** With keepers 2 s away, a failover missed its limit of 10 s. If the voters are sure, it is enough to ask them. Even that round let a voter give up on a slow link, so a voter now withdraws its own campaign when it hears that its candidate is at work.
- **No second round at all,** with the paper's naming of processes in its place. That is safe, but then an election makes nobody sure. In a federation of four, the first entry after a restart would wait until an empty keeper had its whole copy.
- **Letting a majority of each keeper do without a firm one.** Machines that have been replaced could then save beside their successors, after one restored disk in each keeper.
- **An order that swaps the last keeper for one that is back.** It passed the marked test of *returned-witness-office-is-not-counted*, and lost an entry in `TestNoEntryRestsOnAKeeperInPlaceOfTheLast`.
- **Random runs of the model find only coarse flaws.** They find "any majority is firm" at once. In 200,000 runs each they found neither hole above, which are therefore scripted.

## Numbers of the first version

Twelve offices of three replicas ran as real processes on one machine, whose cores were shared. Each row is one run of each rule, so the times are rough. An *order* is the officials' order to leave keepers out.

| Fault | Two copies | Four of six |
| --- | --- | --- |
| One replica of every office is lost, and then one more machine | 5 towns stall for about 34 s. 5 orders, which do not help | No town stalls. No order |
| A general power cut, after which one office stays dark | 2 more towns stall for 28 to 37 s. 3 orders | The others are back in 7 to 8.5 s. No order |
| Two offices and six single replicas are lost | 3 towns stall for about 33 s. 5 orders | No town stalls. No order |
| Four whole offices are lost, drawn at random, first draw | 1 town stalls for 24 s. 2 orders | 1 town stalls for 25 s. 3 orders |
| The same, second draw | 3 orders | **9 orders.** Three offices wait, and towns stall for 22 to 32 s |

The last two rows are outside the promise, since that manifest named no operators and some offices lost three keepers. There the new rule is no better, and can be worse. The independent checker passed in the last row. In the others it did not yet know the new form of a receipt, so they show availability only.

The new scenarios `faults/two-holders-lost` and `faults/provider-lost` serve every voter and reach a total with no order and no recovery. Whether voting resumes within 5 s was not measured.

| Lines of code, without comments | Two copies | Four of six |
| --- | --- | --- |
| `witness` | 995 | 766 |
| `replica` | 5,088 | 5,334 |
| `keeper` | 1,485 | 1,465 |

`BenchmarkEntry` counts what one entry of a busy office costs, at all machines together.

| | Messages between offices | Syncs |
| --- | --- | --- |
| Two copies, four keepers | 12.3 | 9.2 |
| New rule, four keepers | 12.3 | 9.2 |
| New rule, six keepers | 16.5 | 11.3 |
| Four keepers, with a replica down: Two copies | 18.4 | 11.1 |
| The same: new rule | 12.7 | 8.2 |

The followers' work of checking signatures is not measured, since the benchmark's replicas share one process.

## Where the first version was worse than 0.10.0

- **It could fork the log with no liar.** It had dropped fences, on the belief that sure processes replace them. But machines that have been replaced are still sure. New machines save an entry at keepers B and C, and fail. The old ones are then elected by A, which never got the entry, and by B, where one old disk hides it. That happened on the replicas with three keepers and with five. The model could not find it, since it has no second set of machines.
- With six keepers, an order could leave an entry at two. An office that is restored to before the order could then start from the other four. This was found by reading.
- After a general power cut, a federation of four or five needed three whole keepers, and 0.10.0 needs two. A federation of two needed its keeper whole.
- With one keeper, an unsure replica of it beside a dead peer stalled the log.
- With four keepers, an office that lacked a replica no longer went on with two.
- Each entry had to reach three of four keepers. A transfer on a thin line took 184 s, where the test allows 132 s.
- An order had to reach every replica.

With main's tests put back, 19 of the replica's failed.

## The second version

The hope was for one generalisation that closes all of those. There is none, because the quorums of 0.10.0 leave no room. Each piece of the old rule came back in turn.

| What came back | Why |
| --- | --- |
| The old table of quorums, for up to four keepers | See [below](#what-cannot-be-had-together) |
| Single replicas that are left out, now as part of the roster | A start after a power cut, while each keeper has long lacked a replica. Six keepers need that too |
| The parent's casting vote | Two of four keepers, while a replica is missing |
| A light path, as every replica's waiver behind an entry | Any two of four keepers, without a wait of 3 s |
| Fences | The fork above |
| A keeper's head at the candidate's last change | A liar's fork during a change otherwise leaves no leader for good |
| Followers of a small panel take the leader's word for an order | An order that reaches only the leader |

Both rules were asked about every set of witnesses under every settled list, for one to four keepers of three replicas. Those are 32 million cases, each for saving, electing and starting. They differed only on two of four keepers without the parent, and the light path was then added for that.

### What cannot be had together

Each row has two runs whose ends look alike to the machines that answer. An office has the keepers A, B and C.

| 0.10.0 goes on here | The first version went on here | Why not both |
| --- | --- | --- |
| After a general power cut, the office and A are whole, and B and C each lack replica 2 | A is dead, and B and C each lack replica 0. An entry counts at their replicas 1 and 2 | After the second run, restore the office and replica 1 of B and C. Switch their replicas 2 off, and start A and their replicas 0. That is the first run, and nobody has the entry |
| An entry counts at a majority of each keeper, all just restarted | New machines start with a sure majority of each keeper | After the second run, restore one replica of each majority. With the third replicas they look like the first run to the old machines, which then save a second log |
| An order reaches only the leader, and entries count at A alone | A liar beside an old disk forks nothing | A liar can say that it has the order. The follower that agreed is then restored, and takes another log from B and C |

### The comparison

These are the percentages of offices with six keepers that still have a majority of their replicas, and stall. All failures come at once, before anything is left out. Each figure comes from 200,000 draws, judged by each rule's own code.

| Dead | Saving, either rule | A general power cut, either rule | Only the office restarts: spare keepers, and this rule | The keepers restart while the office saves: spare keepers, and this rule |
| --- | --- | --- | --- | --- |
| 10% of machines | 0.0 | 8.7 | 8.7 and **0.0** | **0.0** and 4.9 |
| 33% of machines | 18 | 86 | 86 and **18** | **18** and 75 |
| 10% of offices | 1.5 | 1.5 | 1.5 and 1.5 | 1.5 and 1.5 |
| 33% of offices | 31 | 31 | 31 and 31 | 31 and 31 |
| One replica of every office, and 10% of the rest | 8.7 | 100 | 100 and **8.7** | **8.7** and 100 |

So each rule is better in one kind of restart, and both differences end once the dead replicas have been left out, after 2 s.

| Lines of code, without comments | Spare keepers | Second version |
| --- | --- | --- |
| `witness` | 1,016 | 877 |
| `replica` | 5,098 | 5,400 |
| `keeper` | 1,485 | 1,492 |

This rule also ends *liar-beside-an-old-disk* for six keepers without an order. For two to four keepers it does not, and a marked test in the patch shows that.
That gain did not pay for a larger rule, new formats of every message, and a proof that had just been found wrong.

### Tests of the second version

The replica's fault tests pass as they are on main, apart from these. Two tests of a stall now assert that the office goes on: `TestWholeOfficeNeedsOneOfTwoWitnessOfficesAndAMajorityBoth`, and the simulation's `TestAReplicaThatWaitsForItsPeerCostsNoVote`. The liar's tests and the model were ported to the new formats, and a new office writes one entry by itself and not three.
The whole suites of `replica` and of the simulation last ran just before the light path was added. After that, the liars' tests, `cmd` and 1,050 new seeds of the storms passed. Nobody else has read the proof, and the planted bugs were not run.

| What fails | Why |
| --- | --- |
| The two tests that pin layouts | The messages have new versions |
| `TestEveryReleaseStillOpens`, with one disk of a town of 0.11.0 | Not examined. That unreleased set has entries in the old format under manifest 6, which this rule refuses |
| `TestModelNoticesAFlaw` | Random runs no longer find one of its two flaws, since small panels rely less on sure processes |
| `TestStormAtTheDesk`, seed 21 | A voter has two lodgements, 0.3 s after the desk began to cancel and reinstate her letter. The simulation seems to learn of the reinstatement too late |
| `TestCutsAndKillsEndInQuickElections`, one of 150 new seeds | It takes a second election, and misses its limit of 1.3 s |

Of 17 reproductions of earlier storage faults, 12 are right, four could not set themselves up, and one still shows, as on main: offices that restart beside a dark keeper wait.
