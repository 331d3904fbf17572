# Why the manifest is binary

Superseded in part: [manifest-5](manifest-5.md) replaced its rule for small rolls.

## The problem

Each of 5,859 replicas, and every voter's browser, reads the whole manifest before it does anything else. And its hash
is in every signature, so it must have exactly one encoding.

## Options

The same 1,953 offices, on two cores of a shared 32-core Xeon 2.8 GHz VM, from a throwaway `testing.Benchmark`:

| Format | File | Time | Allocated |
| --- | --- | --- | --- |
| the parsed manifest as JSON, through `encoding/json`, with nothing checked | 1,211 KB | 26.9 ms | 3.0 MB |
| **binary, with its hash, signature and every rule checked** | **453 KB** | **2.9 ms** | **1.4 MB** |

The JSON also held the derived fields, so a format made for the purpose would be somewhat smaller than this one.

## The choice

Binary. What people write or send stays text: the plan is TOML, an entry is JSON, and `manifest show` prints the rest.
Children, electorates above the leaves and each office's referenda are derived on reading, so they cannot disagree with
the tree. Relays are stored, because choosing them takes 0.24 s (`BenchmarkFreeze`), and because a verifier should not
need that algorithm.

# Shared ballot boxes

## The problem

In a replay of one real province, five villages of 25 to 29 voters lost every vote, since no batch runs below the floor.
The only remedy was to edit the register so that two places had one office, and a roll of 60 got no warning at all.

## Options

| Option | Why not, or why |
| --- | --- |
| `roll import` reads the plan, and the neighbour draws the village's credentials | The organiser learns that a roll is small only when the entries arrive, by which time the rolls are drawn. Both offices would have to start again, and the neighbour would hold the village's names and codes |
| The manifest holds one roll root for each place | Every proof of a place on the roll, in the shuffle and in both verifiers, would have to handle several trees |
| **The organiser joins the public rolls, and the manifest names the places** | Nothing is drawn again, and the protocol sees one ordinary roll. The cost is that `freeze`, `show` and `init` need each roll of the box |

These were weighed on paper, and only the last was built. Each of those who share a box checks that the joined roll
contains its own, and that the manifest gives it its own number of voters. If all of them check, no resident can have been added.

The turnout at which a roll must reach the floor is 20%. It is a judgement, not a measurement: a roll that passes can
still fail at a lower turnout, or if its voters never come together.

# Choosing relays

## The problem

Version 2 avoided replica 0, which usually leads, and let small offices share relays, because each relay then carried
voters' connections. So all three relays of a village could be replica 1 of three offices, and one dead follower in each
office left it with none (`scenarios/faults/skew-dead-from-start.json`).

## The choice

Different replica numbers make that unlikely, but not impossible: any three relays in three offices can be the one dead
replica of each. Two relays in one office cannot both be. With only three relays, that would leave two hosting offices,
so an office gets one more relay instead. The rule that packed small offices onto shared relays went, since a relay that
only offices talk to has no connections to save on.

# Plans that are refused

A guess at how a third option counts is a guess at the outcome: 43 yes, 37 no and 10 "abstain" was "Rejected". A list
of words for "blank" in every language would never be complete, so a plan with two options against must write its `blank` line.
For the same reason a translation maps each option to its label and is not a list, whose order could slip.

Options are compared by Unicode's skeleton for confusable letters, after NFKC and without invisible characters. That is
done when freezing and not when reading, so the voting page carries none of those tables.

## The order in which relays are chosen

`manifest freeze` gives an office one for every 40,000 voters, from 3 to 31,
among the replicas of other municipal offices; a lone municipal office gets those of the offices above it. It prefers,
in this order: an office that it has used least for this one, a replica number that it has used least, an office under
another parent, the replica that relays for the fewest offices so far, and the smallest office.

If all of them lie in different offices, it adds a second replica of one of those. So an office keeps a relay when every
other office has lost one replica, and also when one office is down altogether, if the federation has others to choose from.
