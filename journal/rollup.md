# How seals travel up the tree

## The problem

A leaf that fails over in the middle of its close can send two different counts, and one child
counted twice or not at all spoils the federal total without a sign. The total must also be out
within a second of the close, through three levels of replicated offices.

## What a parent signs

A Merkle sum tree was rejected without building it. A path shows only its own siblings, so it cannot
show that each child appears once, and counts that wrap can cancel real ones. A parent has about 13
children, so its seal simply lists them, in the manifest's order, each with its seal's hash and counts.
A reader compares that list with the manifest and adds it up.

- **There is no partial count to resend.** A seal is a function of the log up to the close, so every
  replica, before or after a failover, computes the same text. A replica signs only text that it computed.
- **A seal's identity leaves out its signatures.** Replicas 0 and 1 may push the same text as 1 and 2.
- **A slot is written in one function,** `slot.put`, from a committed entry. A seal that comes later or differs
  is kept as evidence, four to a slot at most. Nothing is remembered of one that fails its checks, so a forgery
  cannot block the true one.
- **Seals are text.** People can read them, and a parser that writes the record back and compares refuses every
  second spelling at once.

The first limit on a seal was 1 MiB. A manifest may give one parent 20,000 children and a referendum 32
options, and that parent could never have sealed, so the limit is now 12 MiB.

## Who pushes to whom

Three ways, each a change of a line or two in `Publisher.push` and its callers; only the winner was
committed. They ran on real parent replicas in the simulated world of `internal/node/rollup/tree_test.go`:
49 offices in four levels, messages taking 8 to 12 ms, 20 seeds. Each cell is the median and the worst
simulated time to the top seal. Handshakes take no time there, which favours the second row.

| pushes | links upward | no fault | a random replica dead in every office | every replica 0 killed during the rollup | from a cut uplink's healing |
| --- | --- | --- | --- | --- | --- |
| one replica; the rest after 250 ms | 48 | 173, 190 ms | 912, 950 ms | 953, 970 ms | 234, 379 ms |
| every replica to every replica | 432 | 153, 171 ms | 163, 179 ms | 270, 296 ms | 213, 335 ms |
| **replica i to replica i** | 144 | 173, 187 ms | 190, 207 ms | 277, 317 ms | 233, 366 ms |

One pusher pays a timer at every level where its path is broken. All to all saves under 30 ms for three times
the links: some 17,600 in Lanvale. Replica i to replica i gives three disjoint paths, of which one dead replica
at each end leaves at least one.

The parent's replica that takes a seal keeps it until its own applied state settles it, and hands it to each new
leader, so a killed leader costs one election and no retry by the child. The leader proposes it once a term, so
three pushes make one entry. Raft's own forwarding would have made three.

Each replica sends an empty message 3 s before a close, to have its TLS link up by then. That is two round trips
a level by reckoning; it was not measured on a wide-area network.

## Declarations and clocks

Officials' signatures do not show when they were made, and a declaration before the close would write off an
office that is still taking ballots. Checking the receiving replica's clock is not enough, since that one clock
may be wrong. So the leader holds a declaration back until a majority's clocks have passed the close.
`TestNoOfficeIsRecordedAsFailedBeforeTheClose` gives the leader a clock that is an hour fast.

## Collecting signatures

Receipts, outcomes and seals share `internal/node/cosign`. Peers send their signatures unasked when they apply an
entry, so a majority takes one hop. A peer that is asked for something it has not applied yet remembers who
asked, and answers when it gets there, so a lagging follower costs its lag and not a timer.

A C2SP checkpoint must be signed over its own text, where all else is signed over a labelled hash. It is
collected beside the seal, and a replica serves neither until it has both.

## Could a gap have changed the outcome?

Trying only "all for" and "all against" looked doubtful under a quorum, where a ballot against can make a
proposal pass. But a ballot for meets the quorum just as well, so the two extremes are enough.
`TestCouldChangeAgreesWithTryingEveryVote` holds that against every way in which a small gap could have voted.
