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

## What is left

This is a first version of this entry. The replica's tests and storms pass on the branch with their default seeds, and so do the two new scenarios. Figures, the list of changed tests and the remaining work follow in the next version.
