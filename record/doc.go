// Package record defines what offices publish and how anyone checks it:
// ballots, receipts, the outcomes of runs, sealed logs, seals, declarations of
// failure, proofs and decisions. It does no I/O.
//
// The pieces chain upward. A ballot is an entry of its office's sealed log;
// the log's root is in that office's seal; the seal's hash fills a slot of the
// parent's seal; and so on to the district that holds the referendum.
// docs/formats.md and docs/lodging.md give every format to the byte.
package record
