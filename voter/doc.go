// Package voter is the client that the vote command, the voting page and the
// rehearsal all use.
//
// Most callers want [Vote], which takes a voter from joining a batch to
// holding receipts, and [Verify], which later follows a receipt up to the top
// total. Both reach the network through small interfaces, so that this package
// stays small as WebAssembly; package voter/native implements them with
// sockets and files.
//
// The protocol itself is [Session], a state machine without sockets, clocks or
// goroutines, which a seeded simulator can drive.
//
// A voter has one connection, to its own office, and shows its credential on it.
// Its tokens and ballots never cross it in the clear: they go under the pads of the
// shuffle, and in a deposit that only a relay can open.
package voter
