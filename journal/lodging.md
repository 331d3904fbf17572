# Lodging: two mixes, and their place in the public record

## The problem

In 0.8.0 a ballot was saved only while a floor of 30 voters of one office were online together. A trial vote of 27 days told a village to come back in 13 days.
Of 40 punctual villagers who were sent home, 28 came back, and none was counted.

So a voter had to be able to leave a ballot alone. The promises had to stay: no single office links a ballot to its voter, every receipt counts, and anyone can recount. [lodging.md](../docs/lodging.md) has the result.

## The protocol

These were compared on paper. Only the last was built, first as a prototype with dummy ballots. Models wrote and reviewed the design, and no outside cryptographer has.

| Option | Verdict |
| --- | --- |
| Re-encrypt signed ballots in a mix net | The public record would tie a ciphertext of each choice to its voter for ever |
| A general proof of a shuffle | It is made for contents that the mixer does not know. Our mixers know theirs, which allows far less code |
| Secret-shared vectors at two offices | One lying office can reject an honest vector, and settling the dispute opens it. A vector takes up to 3.9 KB |
| Only a sum of commitments | It is the smallest, but one invented spoilt envelope absorbs any forgery |
| Two wrappings, each taken off with a proof by equal products | Chosen. A voter sends 709 bytes, and the public gets 968 for each ballot |

## Where a mixed batch stands in the sealed log

The plan was new paths in the API by position, and a lookup by credential for held voters, who have no position. None of that was needed.

- **A mixed batch has an id in the form of a run's.** Ranges, tiles, transcripts, proofs of inclusion and the archive then serve it unchanged. Its ballots are ordinary entries.
- **The cuts follow from the pool's final size,** which the seal gives. So a member works out its batch by itself. The audit insists on exactly those cuts, since any other would send a member to the wrong batch.
- **Held lodgements take the first positions,** so a held voter looks in the first batch, and then in the log's tail. It never has to come back for a receipt.
- **A lodgement is signed as a request.** The entry that lists a voter as not served can therefore hold it.

The price is that each lodged ballot is published twice, in the transcript and in the log: 391 bytes more, for two options.

A true ballot is left out of its batch if its token is used already, which only the token's own voter can bring about. The other members must still be able to see that nothing was dropped.
The entry therefore names the batches that have such tokens. Finding them by a search of all batches would have let each cheat cost a city's replicas thousands of lookups under the lock, so the set of tokens now keeps each one's batch, in four bytes.

## Speed

The prototype proved all three statements with one general Schnorr relation, on the curve library's plain calls. The product writes each equation out, and uses `internal/base/bulk`.

The times are µs for each ballot in a batch of 100, on one core of an AMD EPYC that ran other work too. They are medians of five alternating runs, with the range in brackets.

| Work | Prototype | Written out, without IFMA | With IFMA |
| --- | --- | --- | --- |
| A voter wraps and signs | 319 (269–326) | 234 (217–253) | 96 (93–102) |
| An office checks lodgements | 94 (88–101) | 37 (34–43) | 10 (9–11) |
| A holder checks the members | 35 (33–38) | 19 (16–25) | 4.5 (4.1–5.0) |
| A holder mixes | 275 (268–294) | 241 (204–253) | 78 (72–88) |
| The office checks that, and mixes | 342 (338–386) | 262 (246–294) | 86 (83–101) |
| Anyone checks the members and both mixes | 133 (122–172) | 96 | 21 |

The middle column has three changes, which were not timed apart. Signatures and makers' proofs are checked in one equation. No point is encoded again only to be hashed.
The prover opens the last link, and so multiplies only the two generators. The first of these is nearly all of the second row's gain: one lodgement by itself still takes 88 µs.

A whole audit of 10,000 ballots does 18,400 to 19,600 lodged ones a CPU-second, and reads 1,555 bytes for each. For ballots of runs it does 24,200 to 25,500, and reads 740. Those are three runs each of `BenchmarkLargePool` and `BenchmarkLargeOffice`, with three options.

A mixer's one multiplication by its secret is left on the plain library, since it must take constant time. We did not tune further. By these figures a last batch of 129 takes about 25 ms of CPU from the holder's check to a replica's, and the lodgers of a rush are spread over many offices.

## What the audit can prove against a lying office

A transcript shows that the log is consistent. It cannot show what else the office has signed.

**Overlapping batches.** An office that has a second, overlapping batch mixed can link voters, and its log shows only one of the two. Holders keep each cut with the office's signatures, so the audit asks them. One cut that the log lacks convicts.

**A fork that loses lodgements.** For runs, each replica that helps to sign receipts keeps them, and the audit finds a run that the log lacks. At first dockets had no such path: their body was a bare root, and nobody kept it. We noticed that only when reading the audit's list of checks.

| Option | Verdict |
| --- | --- |
| Replicas show whole dockets | It proves every fork. But a replica cannot tell a fork from a wait for its holders, so honest offices would publish who came in which order |
| The sealed log lists every docket's hash | It proves every fork. A docket of one standing could be guessed from its hash, so each needs a salt, and the log grows by up to 32 bytes a ballot |
| A docket's body says how large each pool must be | Chosen. It takes 8 bytes a lane, names nobody, and one docket is the whole proof |

The chosen one misses a fork that has as many lodgements, of other voters, unless a holder has recorded one of its batches. Each of those voters' receipts still proves it.

## What went wrong

- We planted 18 mistakes, one at a time, in the finished code. Five passed every test: a challenge that does not cover the faces, a prover's randomness that ignores the blinders, a face of the wrong size, a point shown for a false maker's proof, and a repeat that names a later batch.
  The first would let a mixer forge, and the second would give away the order. Changing every byte of a transcript finds neither, because the changed proof fails anyway. Each now has a test.
- A holder's list of batches was first served beneath the path of its recorded closing. An archive keeps each path as a file, so it could not have held both.
- The second verifier has no forger of its own for lodging. The audit's tests write 38 archives, sound and forged, and both programs judge each. That saves a second prover, but a lie that the Go tests do not think of is tried on neither.
