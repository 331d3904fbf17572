# Keepers: an encrypted copy of each log, and rebuilding an office from it

Witnesses noticed that an office was restored, but could not give back what it had lost. It stopped for good, and in one rehearsal 619 voters' ballots were in no total. A restored province took its sound towns with it.
As *keepers* they store the log itself, encrypted. Restart, restore and rebuild are now one path: fetch what is lacking. [forks.md](forks.md) has the rule for when an entry counts, and [the package's README](../internal/node/keeper/README.md) the formats.

## The split

The rule was spread over methods of `Replica` that also read the clock and stepped Raft. A reading was one expression of six terms, and one of an election's exits had [passed a fence](bugs/unanimous-election-passes-a-fence.md).
It is now the package [`witness`](../internal/node/keeping/README.md).

| option | verdict |
| --- | --- |
| Move the files, and pass an interface to the replica | The clock stays inside, behind the predicates |
| A state machine that takes messages and returns messages | It would take in retries, timers and the witnesses' clocks, which are no part of the rule |
| Functions of bit sets, which the replica fills | Taken. Each use of time in a quorum was only a choice of witnesses, so a test's case is one line |

Nothing else was to change, so the simulator's digest of every event, with its time and bytes, was compared with e0fdd5b8. For the replica's tests, so were each machine's last status and its files `log` and `witness`.

| check | result |
| --- | --- |
| The replica's tests, with 800 seeds of `TestStorm` and 575 of `TestStormInEveryOffice` | All 1,902 runs are the same |
| Federations with voters: 30 seeds each of `TestStorm` and `TestStormWithRestores` | All are the same |
| `BenchmarkEntry`, median of three on a busy machine | 539 µs before and 548 µs after; 1,419 allocations and 1,383 |
| `BenchmarkIdleTurn`, likewise | 335 ns before and 350 ns after |

Two planted bugs had already escaped at e0fdd5b8, and each now has a test of its own.

- **A whole restart whose claim is held narrowly.** Its old test's claim is a fence, which now needs a reading anyway. That of `TestWholeRestartWaitsUntilItsClaimIsHeldWidely` is no fence.
- **A receipt before a majority's sync.** Three minutes of storms did not show it, and making all work uneven did not help. [Storms show it in under one seed in a hundred](earlier-checks.md#the-second-check-of-090), as in 0.8.0, probably because a receipt waits for other syncs too.
  `TestNoReceiptOvertakesASlowSync` delays only work that starts when a run's entry arrives, and catches it in 4 seeds of 40.

## What a keeper stores

A keeper takes a note only with all entries up to it. So the rule needed no change for the copy: to hold a note now means to have its bytes.

| question | options | choice |
| --- | --- | --- |
| When entries travel | Beside Raft's append, with the note later; or with the note | With the note. The first hides the transfer, but costs a second message, and a second sync or a buffer for each sender |
| Entries that come before their note | In memory; sent backwards, so that each is proven by the hash after it; or as a draft at the file's end | The draft. Memory cannot work: a new leader has only its latest note, and a refill may be a gigabyte. Sending backwards needs a second index |
| Files | One for all offices, which shares syncs; or one for each | One for each, so that a quota or a failure ends one copy only |
| A failed write | Stop the copy until a restart; or go back to the last sync | Go back. Otherwise a moment's full disk costs a keeper for the whole vote |
| Votes of earlier releases | Keep notes without entries for them; or one path | One path. Their notes load as a floor, and their next leader sends the whole log |

A lying follower has its leader's note, and can send rubbish with it. If a later record were written behind such a draft, the rubbish would use up the quota for good. So a draft is cut off before any other record.
The price is that an election begins a long refill anew. A lying follower can also keep disturbing a refill of more than one piece, which delays that keeper and loses nothing.

## What it costs

Twelve synced notes for each entry were already a large part of the servers' CPU. So a note goes at once only to the quickest quorum, and to the rest in batches.
Each figure is one run on four shared cores, in turn, with only the keepers' packages changed against e81d3554. They include the certificates.

| `checks/calm` | servers' CPU for a voter, ms |
| --- | --- |
| Notes alone, to all at once (e81d3554) | 12.3, 12.9, 12.0 |
| Notes and entries, to all at once | 13.5, 13.5, 14.0 |
| Notes and entries, to a quorum first | 11.8, 10.7, 11.3 |

So the copy and the certificates cost 10%, and the quorum first saves 17%. In a rush of 450 voters a second at four towns, with 20 ms between offices, runs are large and notes few:

| | median service, ms | servers' CPU for a voter, ms |
| --- | --- | --- |
| e81d3554 | 697, 668, 646, 642, 640 | 3.38, 3.39, 3.08, 2.99, 3.06 |
| With keepers | 707, 654, 907, 659, 633 | 3.31, 3.35, 3.08, 3.08, 2.81 |

In the run of 907 ms the simulated voters themselves lagged by 0.11 s, and its report says that it had too few cores. `rush.json` was not run for this.

**When a batch leaves** decides how soon a dead keeper is noticed, and so left out. A fixed second saves nothing in a village, which has fewer entries than that. A fixed 10 s would leave a busy office exposed to *restart-waits-for-witness-office* for 13 s in place of 3.
So a batch leaves after eight notes or 10 s, and adds about a third to the quorum's syncs at most, unless entries are rare anyway. Until then one keeper office may have the only other copy.

**Which quorum.** Taking the quickest for every note changed offices on noise, and each change puts a batch on the critical path. The last one is now kept until another is twice as quick.

**Large pieces** go to one replica of each office, which passes them on. The leader then sends four copies in place of twelve, and one at once. The first version sent 6.9: a batch filled the window, the carrier acknowledged first, and was fed alone from then on.
Keepers that have got the same pieces now wait for each other.

**A thin line** is filled by four copies. In the simulator, 20 entries that the line carries in 60 s took 247 s to count. So the leader times its large pieces, and under 2 Mbit/s puts off the batches while the line is busy. They then took 74 s.
The quorum's copy still comes on top of the deposits, so such a town is about half as fast as it was. That was not measured on real lines.

A follower used to acknowledge the entries of one sync in order, and each became a note. It now sends the furthest first.

## Fetching

Fetching needs no reading, and must not wait for one: an old log cannot know that a dead keeper was left out. It is safe at any time, because only this office's entries open, and the log's end only moves on.

| question | answer |
| --- | --- |
| The furthest note is at one keeper, which dies or gives nothing | After 5 s its answer is forgotten, which is as if it had been lost. The others must be a reading by themselves |
| Empty disks, and a keeper that is empty too | The office waits for an order, although nobody could know more. At first only `init --replace` at both led there. Five of the six ways to lose both lost an entry in silence, so having had to fetch now counts as a loss, and a keeper that knows no claim as empty |
| `served` and `proofs` are lost with the disks | Without the first a restart only waits longer. Seals are signed again from the log. A proof against a leader is gone, but followers no longer count a fork |
| Old votes without `vouch` | One disk beside empty ones needs only a reading. The order works under any manifest |

### Machines that were replaced and still run

The design guessed that keepers must remember tenures. That would not have helped: a process that learns of a later one ends, is opened again, and takes a later tenure still.
A restarted majority cannot be told from a rebuild, so it may take the office, and that loses nothing. What must not happen is that two groups take it from each other by themselves.

The evidence is in the votes. A sure majority that lacks a noted entry has lost nothing, so it has been replaced, and must not fetch. Tests found four holes in that:

- The old machines could win the first race for a term, and the new ones then took themselves for the replaced. One that has seen nothing count since its start now fetches again.
- An old follower that had not asked the keepers claimed a term blindly, and deposed the new leader once. The first to know now has its peers ask.
- A restarted follower and a sleeping twin fetched the log, and took the office from a majority that was at work. Before the copy they had merely stopped. Keepers now say whether they hear a leader.
- A unanimous claim held by most keeper offices left the old leader a whole office to write to, and both counted entries. That shortcut is now only for an orderly stop.

The storms found one stall, in 7 of the first 6,000 seeds with wiped offices: an election whose keeper office was empty could never be read. Now all votes and all keepers elect, as they already let a replica start.

### How long it takes

`go run ./internal/lab/benchmark rebuild --ballots 100000 --cores 4` wipes a town of real processes. All three replicas shared four cores with their keepers.

| ballots | log | a restart | a rebuild | CPU of one replica in it |
| --- | --- | --- | --- | --- |
| 20,000, with one core each | 16 MB | 0.4 s | 1.6 s | 1.3 s |
| 100,000 | 70 MB | 0.7 s | 5.0 s | 5.5 s |

That is 55 µs a ballot, nearly all in the checks, which run side by side. So a million would take about 50 s on those four cores. That is extrapolated, and with AVX-512 IFMA.
With `--ballots 1000000 --cores 10`, in one run at 15dbb322 on a quiet machine, the log had 693 MB. A restart took 4.6 s, and a rebuild 13.1 s, with 53 s of CPU at one replica.
Skipping the checks of entries that had counted was not needed, and is not possible as the log is: a false ballot is in its entry too, and only the check leaves it out.
One thing was serial. The first 16 MiB were examined before the keys were applied, and so checked one by one in the turns. The look ahead now grows with the log. Its gain was not measured by itself.

## The order

`vouch` let an office do without all witnesses on one official's word, and a mistake let residents vote twice. The order names one keeper, and one must remain.
It is held in memory for a minute, since the list in the log takes over. At first the replicas told each other that they had it. A planted bug showed that this changed nothing, so that message went.

At first it named only a day, and a copy could be posted again for 12 to 36 hours. After a second restore in that time it lost what only that keeper held: `TestCopyOfAnOrderExcusesNoLaterRestore`.

| what the order could name | verdict |
| --- | --- |
| The log's end, or the term | A second restore of the same backup has the same |
| Nothing, if the log recorded it as spent | The restore takes that record too |
| A random number of each replica's process | Taken. Every restore starts new processes. The number also changes when a working leader is lost, so that machines which run on cannot use the order twice |

The price is that both officials' machines must reach the office, and that a restart between their signatures voids the first.

## A parent without a shared secret

Secrets of version 1 give a parent's replicas nothing in common, so anybody can derive the key of its copy. That concerns only votes under manifests 1 to 3.
Three signing keys give no common secret without an exchange, whose result a wiped office would have lost. Nor is there anything to hide: such a log has seals, declarations and extensions, which the office publishes, and no holder's record.

We had thought that signed hashes protected such a copy. They did not, since a rebuild took any entry that opened. So one lying keeper could give a wiped parent a forged log: `TestKeeperCannotForgeTheLogOfAParentWithoutASharedSecret`.
Under such a key, fetched entries now wait in memory until they reach a note that the office's majority has signed.
