# Checking a ballot after the close

A voter with a receipt wants to see their ballot in the total. Two things were wrong with how release 0.5.0 did that.

- **It gave the voter away.** The query named the token, and went through a relay so that the office would not see who asked. But
  the client tried relays in turn, and the gaps between the tries showed the voter's round trip, which the office knew from the
  vote. The office named the owner of 89 tokens in 216, where chance names 6.
- **Every voter went to the top office,** and to each office between, for its seal. Browsers leave such connections open.

## A batch, not a token

| Option | What became of it |
| --- | --- |
| Keep the relay, and pad the gaps | Not built. It would close one timing channel of a query that still names the token |
| C2SP tiles | They need no new path. But a bundle of 256 entries can end inside a batch, so a client must search for all of the batch's bundles, in about a dozen requests at a large office. `verify --archive` does that, since an archive has only tiles |
| The batch's range, in one answer | Chosen. The office knows who was in each batch, so the request tells it nothing, and needs no relay |

The range is about 17 KB for a batch of 100, where a single proof had about 600 bytes. Cutting it is 4% of a replica's CPU for a check.
The TLS handshake is 62%.

The paths that took a token are gone, also for auditors. They were the quickest way to write a client that gives its voter away.

**A true part is not enough.** A replica can prove any part of the log. If the client took a part that lacks one ballot, and asked
again on missing its own, the replica would learn whose that is. So the range has one entry from beyond the batch on each side, and
a client refuses any other before it looks at a ballot. `TestOnlyARangeWithTheWholeBatchPasses` tries every part of a small log.

**Nor may waiting depend on the ballot.** The old `verify --wait` stopped at once when the log lacked the ballot, while the rest of
the batch went on asking for the total. An office that drops a ballot would see who stops. Now the code that fetches is never given a
token, and `VerifyAll` looks for ballots only after its last request. `TestMembersOfABatchAreAlikeOnTheWire` compares the members'
requests and their times on a simulated clock. They are equal whether the office is honest, drops a ballot, changes it, or blanks it
in one answer. Its control is the old loop, in which the victim stands out.

What remains is the voter: one who is told "not counted" may click again, or not. That takes a majority's signature on a log that
contradicts a receipt.

## The seals come down the tree

Seals are signed, so the voter's own office can pass them on. We measured that against having each voter ask each office above,
which was `--ask-above` in commit `2577fd0`.

The command was `go run ./internal/lab/benchmark proofs`. It has fifteen replica processes, in four levels, and 32 voters checking at
any moment. Each opens a new TLS connection with ML-KEM, and leaves it open for 3 s. Everything, voters included, shared six cores
of an AMD EPYC VM that other work loaded. Each range covers four measurements of 5 s: two runs, each before there was a total and after.

| | Each voter asks each office | The own office passes the seals on |
| --- | --- | --- |
| Checks a second | 588 to 692 | 2,263 to 2,889 |
| Voters' connections to the top, for a check | 1 | 0 |
| The province's CPU for a check | 1,003 to 1,193 µs | 2 to 6 µs |
| The town's CPU for a check | 807 to 977 µs | 660 to 787 µs |
| The top's CPU, of one core | 74 to 79% | 13 to 16% |
| A total from the top, p99 | 30 to 54 ms | 24 to 34 ms |

What the top still does is answer the benchmark's own requests for its total and health, each on a new connection. With one voter
checking, those came faster and took 21% of a core, with a p99 of 4 ms. So the longer times above are the wait for the six cores.

**The target of 20,000 checks a second was not run.** At these costs it takes some 15 cores of municipal replicas, and more for the
voters. The first design would also have taken over 20 cores at the top, which has six. In the second the top's load does not depend on the voters:
each replica of a child asks at most twice a second for a referendum, and stops when it has the total. For twelve regions that is 72 requests a second.

An earlier run, with the server of release 0.5.0, failed: the browsers' idle connections filled the town's share of 1,000. Moving the
voters to their own office does not remove the need to close idle connections.

- **Pull, not push.** Parents could send their seals down the links that bring seals up. That needs a message, its repeats and its
  acknowledgements inside the replica, and again after each restart. Asking the parent's public API needs none of those, and costs
  nothing where nobody checks. The price is that an office which is switched off right after the total may not have passed its seal down.
- **No total yet is the hard case.** One dead village can hold up the total for hours. If a voter went upward whenever a seal was
  missing, the top would get every voter just then. So the chain says whether the replica has just asked.
- **That word can be a lie.** An office could give its parent one seal, show voters another, and say for ever that there is no
  total. Our first version had no answer to that. A voter who has waited in vain now asks each office above, once.

## From when a query named a token

Release 0.5.0 served up to 256 single proofs to a request, at 3 to 4 µs a proof and 25 to 80 µs a request. The target of 40,000 a CPU-second
was met with eight to a request, and missed for single ones, before it was withdrawn. These tries still hold for any small request. Their full
figures are in this file at commit `a2cffbc`.

| Tried | Single requests a CPU-second, against `net/http` in the same series | |
| --- | --- | --- |
| `fasthttp` 1.80 | 18,900 to 33,700 against 15,700 to 19,300 | dropped: 4.8 MB, and every limit to be written again |
| No HTTP server, only a read and a write | 27,600 to 39,900 against the same | a floor, and below the target |
| HTTP/2 from `net/http` | 21,000 against 40,800 | dropped: a goroutine and several channels for each request |
| Batching the answers to pipelined requests (`b6167dc`) | 61,700 to 72,300 against 35,400 to 50,200 | dropped: no real client pipelines |

### The gate did nothing at first

Proofs were cut from the immutable sealed log without the replica's lock, and bulk requests pass a gate that leaves one
processor free. We believed that on a single processor the gate would keep the scheduler's queue short.

It did not. A request computes for about a millisecond and is never preempted, so it had always left the gate before the
next came to it. Nobody ever waited there, and a request for the seal stood in Go's run queue behind every ready proof
request. Raft's messages stand in the same queue. The unit test, which fills the gate by hand, could not see this; only a
flood of real processes did.

| At 256 proofs a request | A seal takes, p50 / p99 | Proofs per CPU-second |
| --- | --- | --- |
| The gate alone (97520ef) | 97 / 203 ms | 239,000 |
| Its holder yields once (3858d05) | 4 / 14 ms | 225,000 |
| Its holder sleeps after each 4 ms of work, so that the network is polled | 7 / 19 ms | 196,000 |

When the holder yields, the other bulk requests run as far as the gate and park there, and all else overtakes them.
Sleeping was no better, and needs a clock and a constant.

A bulk request holds the gate only while it computes, not while it writes. Otherwise one slow reader would stop all
proofs. Unsent answers have a byte limit of their own.
