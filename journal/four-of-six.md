# Four of six keepers

**This design is built and not merged.** Its code is [four-of-six.patch](four-of-six.patch), and main still has the rule of [two-copies](two-copies.md). To go on with it, check out the commit that the patch names as its base, run `git am journal/four-of-six.patch`, and rebase. [What is left](#what-is-left) comes last.

## The problem

Release 0.10.0 bought safety with waiting. An entry counted at two of up to four keepers, so a restart had to hear every keeper, and a town that lost two of them waited for its officials. The rule had two depths, fences, and automatic lists of offices and of single replicas. Followers took a leader's word on its usual path, so a liar beside an old disk forked the log.

The aim is that an office saves, elects, restarts and counts by itself after any two other offices are lost, or one of three operators. No receipt may be lost if the office and one keeper lose their disks together. No small federation may be worse off.

## The design as built

A *keeper* is another office that stores a copy of the log, and a *witness* is one of its replicas. The patch's `internal/node/witness/README.md` has the whole rule and its proof. In short:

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

## Numbers

Twelve offices of three replicas ran as real processes on one machine, whose cores were shared. Each row is one run of each rule, so the times are rough. An *order* is the officials' order to leave keepers out.

| Fault | Today's rule | Four of six |
| --- | --- | --- |
| One replica of every office is lost, and then one more machine | 5 towns stall for about 34 s. 5 orders, which do not help | No town stalls. No order |
| A general power cut, after which one office stays dark | 2 more towns stall for 28 to 37 s. 3 orders | The others are back in 7 to 8.5 s. No order |
| Two offices and six single replicas are lost | 3 towns stall for about 33 s. 5 orders | No town stalls. No order |
| Four whole offices are lost, drawn at random, first draw | 1 town stalls for 24 s. 2 orders | 1 town stalls for 25 s. 3 orders |
| The same, second draw | 3 orders | **9 orders.** Three offices wait, and towns stall for 22 to 32 s |

The last two rows are outside the promise, since that manifest named no operators and some offices lost three keepers. There the new rule is no better, and can be worse. The independent checker passed in the last row. In the others it did not yet know the new form of a receipt, so they show availability only.

The new scenarios `faults/two-holders-lost` and `faults/provider-lost` serve every voter and reach a total with no order and no recovery. Whether voting resumes within 5 s was not measured.

| Lines of code, without comments | Today's rule | Four of six |
| --- | --- | --- |
| `witness` | 995 | 766 |
| `replica` | 5,088 | 5,334 |
| `keeper` | 1,485 | 1,465 |

`BenchmarkEntry` counts what one entry of a busy office costs, at all machines together.

| | Messages between offices | Syncs |
| --- | --- | --- |
| Today's rule, four keepers | 12.3 | 9.2 |
| New rule, four keepers | 12.3 | 9.2 |
| New rule, six keepers | 16.5 | 11.3 |
| Four keepers, with a replica down: today's rule | 18.4 | 11.1 |
| The same: new rule | 12.7 | 8.2 |

The followers' work of checking signatures is not measured, since the benchmark's replicas share one process.

## Where it is worse than 0.10.0

The aim that no small federation be worse off is **not met**. Settle these before merging.

- After a general power cut, a federation of four or five needs three whole keepers, and 0.10.0 needs two. A federation of two needs its keeper whole. The lists of single replicas used to cover those cases.
- With one keeper, an unsure replica of it beside a dead peer stalls the log.
- In a federation of five, an office that lacks a replica no longer goes on with two of its four keepers. The parent's casting vote is gone.
- Each entry must reach three keepers, where two did. On the thin line of the replica's tests, a transfer takes 184 s, and the old limit was 132 s.
- An order must reach every replica of the office.
- If three of a town's six recorders die, its count waits for a recovery.
- Twin replicas of a keeper that are cut off from their peers count as a restored keeper.

A liar beside an old disk no longer forks the log. It still can under an order, or while two or four keepers are being halved by a waiver. A liar's forged lists in the old format are believed until the first new entry is applied.

## Tests on the branch

**These pass,** with their default seeds: the model (10,000 runs of each of 17 cases), the tests and storms of `replica`, and the stored votes of earlier releases. All 57 planted bugs of `replica` are caught. Six of them first survived, and needed a new target or a new test. Three hundred seeds of the main storm passed on a slightly earlier version.

**These fail.**

| Test | Why |
| --- | --- |
| The two tests that pin layouts | Keepers' messages go from version 4 to 5, peers' from 7 to 8, and a replica's memory from 4 to 5. Entries have two new kinds, and manifest 6 has a new fingerprint. The link's version has not been raised yet |
| `TestNoOrderLetsAnEntryCountWhileNoKeeperIsWhole` | Nothing is lost, but the office waits. See below |
| `TestStormWhileAPoolIsMixed`, seed 21 | A call ends with `ErrOutdated` after a clock has moved, which the test does not allow. That seems not to depend on the rule |
| `TestAVillageWaitsForAFewBehindAFailedProxy`, `TestAVillageClosesOnceItsStragglersCanBeBack` | They are marked as known bugs, and pass by accident of timing |
| `TestStorm`, seed 400085 | One of 600 new seeds. Nothing is lost, but the office waits, for the first reason above |

**The new rule does not have [the loss under an order](bugs/order-without-a-whole-keeper.md) in that test.** Entries do count there at two keepers that each lack a replica. After the restores only two offices are firm, and three are needed. So the office waits, where today's rule stalled earlier and now starts. `TestEntriesAtKeepersThatLackAReplicaOutliveARestore` shows that it has every entry once one more disk is back. But its status advises an order meanwhile, and an order there could give up those entries. That was not tried, and the advice should ask for the missing replicas.

Two of 600 new seeds of the liar's storm found an office without a leader for good. A replacement had heard the keepers' notes before it copied the losing chain, and so never saw the fork. That is mended, with `TestReplacementThatCopiesTheLosingChainGivesTheOtherATurn`, which fails without the fix. Both storms of joint losses passed 480 new seeds.

`TestSlowVotersCannotPutOffTheHardStop` failed on the branch, and has passed since a rebase, for no known reason. **The whole suites last ran before the last rebases,** which brought a new close. Since then only single tests and `go vet` have run.

Of 17 reproductions of earlier storage faults, 12 are right as they stand, and one more with a larger federation. Three cannot set themselves up under either rule. One still shows, as on main: four offices that restart beside a dark keeper wait.

**Not run:** the tests of `cmd`, of the web pages and of the verifier's JavaScript, the simulation's planted bugs, the existing scenarios, `TestTwoReleasesHoldOneVote`, and any load test. The linter has seen only `federation`, `witness`, `replica` and `keeper`.

**Existing tests did not stay unchanged, and nobody else has checked the changes.** The model moved to `witness`, and the tests of lists and fences went with their code. These were rewritten, and each needs a second reader:

- *Weaker:* "two are rewound" in `TestWitnessesThatForget`, the limit on the thin line, and `TestUnhurriedEntriesShareOneNote` (four messages).
- *Orders:* `TestOrderLeavesOutAllKeepersButOne` (sent to all replicas), `TestOrderLetsNoWipedOfficePassForANewOne`, `TestOfficeWithoutAWholeKeeperAsksForAReplicaAndNoOrder` (it now goes on) and `TestOfficeThatLacksAReplicaAdvisesNoOrder`.
- *Another outcome, or another number of keepers:* `TestNothingCountsWithoutTheWitnesses`, `TestNoEntryRestsOnAKeeperThatAStartSkips`, `TestStartWaitsForAWholeKeeperOffice…`, `TestWholeOfficeNeedsOneOfTwo…`, `TestOfficeSaysAtOnceThatItCannotRead…`, `TestReplacementLeadsOnly…`, and the simulation's `TestAReplicaThatWaitsForItsPeer…`.
- *Liars:* the forger, `TestLyingLeaderForksNothing`, `TestLyingLeaderOverlooksNoChange` and the simulation's `certifyWithStolenKeys` and `tellWitnesses`.
- *Counts and fixtures:* founding entries, roll-up's entries, the clerk's deliveries, the transport's related links, and the manifest's holders.

## What is left

1. **Have the proof read by someone else.** Start with `witness/README.md`, then `quorum.go`, `roster.go`, `waiver.go`, `certificate.go` and `mandate.go` there, and then `assure.go`, `confirm.go` and `mandate.go` in `replica`.
2. **Decide about small federations.** Either accept the first three losses above and say so in the guarantees, or keep a stricter rule for their entries. Today's rule can start with two whole keepers only because each entry has two whole keepers or a majority of all. Lowering the count of firm offices alone would bring back the loss under an order, with no order needed.
3. **Mend the failing tests, and run what has not been run,** with many new seeds of the storms. Only the last of the patch's commits builds.
4. **Replace a dead keeper by a spare.** A leader can only drop a keeper and take it back. The joint change in `witness/roster.go` is the place for it. It also needs ranked spares in the manifest, links to them, room on their disks, and a way for a wiped office to find them.
5. **Mind the release.** `mayHaveEarlierEntries` takes every manifest before 6 for one with old entries. If a release ships manifest 6 with today's rule, widen that, and give six keepers a new manifest version. Raise the link's version, and record the new layouts.
6. **Spread replicas too.** `freeze` takes an office's operator for its provider, and knows nothing of where single replicas run.
7. **Read the docs through.** Storage, the manifest, the guarantees and the known issues have been changed, and the table of promises has not. *liar-beside-an-old-disk* has ended. *office-and-keeper-lost-together*, *returned-witness-office-is-not-counted* and *last-keeper-needs-an-order* remain for small federations. Some messages still say "holders" for recorders.

The patch also mends the simulation's `liar_witness_test.go`. On main its two notes to the keepers have a message version that they refuse, so those cases test nothing.

