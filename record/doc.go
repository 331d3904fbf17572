// Package record defines what offices publish and how anyone checks it:
// ballots, receipts, the outcomes of runs, sealed logs, seals, declarations of
// failure, proofs and decisions. It does no I/O.
//
// The pieces chain upward. A ballot is an entry of its office's sealed log;
// the log's root is in that office's seal; the seal's hash fills a slot of the
// parent's seal; and so on to the district that holds the referendum.
// docs/formats.md and docs/lodging.md give every format to the byte.
//
// The package has six subjects. Start each at the type that is named here.
//
//   - One voter's ballot, and her evidence of it: [Ballot], [Receipt] and [Proof].
//   - An office's log, and how a recount reads it: [Entry] and [Box].
//   - The keys with which ballots are encrypted and sums opened: [KeySet].
//   - Totals, and how a parent combines its children's: [Seal] and [Tally].
//   - What officials sign while polls are open: [Document] and [Order].
//   - Paper counts and the result of a question: [Return], [Book], [Certificate] and [Decision].
package record
