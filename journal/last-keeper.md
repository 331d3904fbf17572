# An office and its last keeper

## The problem

An entry normally counts once two keeper offices have it. An office that is down to one keeper loses ballots with receipts if it and that keeper lose their disks together. That was the open bug *office-and-keeper-lost-together*.

The rule is meant to go down to one keeper only by order, or in a federation of two or three. We read `witness/quorum.go` and `witness/lists.go` for any other way.

| Way to one copy | Verdict |
| --- | --- |
| A list leaves out silent keepers | It keeps two, unless there are only two or an order names the keeper |
| A log of 0.7.0 or earlier skips one silent keeper | Two others must then hold each entry |
| One of two keepers answers, and only lags | **It was spared as a silent one is. That is fixed** |

## What was fixed

`Rule.spared` now tells a late keeper from a silent one, and spares a late one only by order. The price is the one that [this fix](bugs/thin-keeper-stops-a-fast-town.md) had removed. In a federation of three, a town saves at the speed of its slower keeper, and waits while an emptied one is refilled. Its status names that keeper, and an order ends the wait.

A keeper whose disk is full or failing answers too, but it takes nothing. It still counts as silent, since waiting for it is the same as waiting for a dead one.

A replica also gave its [waiver](liar-beside-an-old-disk.md) only when an order came or a term began. If those were lost, the office stalled until the officials ran their command again. It now repeats the waiver at each heartbeat (`TestLostWaiverStallsNoOrder`).

## Why the rest has no fix

A loss takes a writer that goes on with few copies, and a later start that goes on without the entry. Each of the two steps has a run in which it is required, and which the machines cannot tell from the bad one.

**The writer.** An office has the keepers A and B, and B falls silent.

1. B has burnt down. The office must go on with A, or one town's failure stops its only neighbour for good.
2. B is only cut off.

The office and A see the same, so in the second run an entry counts at A alone. In a federation of two there is no B at all. An order says that the officials have chosen the first run, whichever is true.

**The start.** Call the keeper that is left T, and take backups of the office and of T at some moment.

1. The power fails everywhere at that moment, and comes back.
2. The other keepers are cut off at that moment, and the office saves an entry at T. The power then fails, and the office and T are restored.

Every machine that answers is a new process with the same bytes in both runs. The office must start in the first, so it starts in the second, without the entry. An office on empty disks does no better: it must be rebuilt if nothing was saved after that moment, and its keepers show the same.

Two cases have the entry at a further keeper, which is dark at the start.

| Case | The first run, in which the office must not wait |
| --- | --- |
| An order has left three of six keepers. One is restored with the office, and two are dark | A power cut after which two of six keepers stay dead |
| B was left out. An order gave up C, and B was taken back. The office and T are restored to before that, C is back, and B is dark | A power cut beside a keeper that has long been dead |

In both, the dark keepers are the only machines that know of the order. A start could wait for them, but then every power cut beside a dead keeper would need an order. [That was built](two-copies.md#no-narrower-rule-ends-that-loss), and stalled federations for good. If C ran on while it was cut off, it sees only what it would see of a power cut at the office and T.

So these are limits of an office that goes on by itself, and [the guarantees](../docs/guarantees.md#lost-votes) list them.

## A check by a model that had not written the argument

**It holds.** We looked for anything that differs between the two runs of the start.

| Idea | Why it does not help |
| --- | --- |
| The age of the disks shows a restore | A long power cut gives the same age |
| An office that is down to one keeper leaves a mark, or a copy, at some other office | In a federation of two or three there is no other. In a larger one that office is one more keeper, and the argument applies once it is dark too. It would make the loss rarer, which belongs to *last-keeper-needs-an-order* |
| The keeper that was cut off remembers the silence | It hears the same silence in the power cut |
| Voters show their receipts | They have left, so the office cannot wait for them |
| A counter in hardware, which no restore sets back | That would tell the runs apart, but only on the same machine. The design asks for nothing but ordinary servers |

## The tests

They are in `internal/node/replica`.

| Test | Shows |
| --- | --- |
| `TestOfficeGoesOnWithoutOneOfTwoKeepers` | The writer's first run |
| `TestPowerCutLooksLikeARestoreOfAnOfficeWithItsLastKeeper`, `TestPowerCutBesideADeadKeeperLooksLikeARestoreToBeforeAnOrder` | The disks of both runs are equal byte for byte, and the office starts in the first |
| `TestEntryOutlivesTheRestoreOfTheOfficeOrOfItsLastKeeper` | What holds: it takes both losses |
| `TestOneOfTwoKeepersThatOnlyLagsIsWaitedForUntilAnOrder` | A keeper that answers gets the second copy |

`TestKeeperOnAThinLineHoldsUpNoEntry` demanded the single copy, and is gone. So are the four marked tests that played the second runs.
