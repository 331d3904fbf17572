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
// A voter has two kinds of connection, and anonymity rests on keeping them
// apart. On the named leg, to its own office, it shows its credential and
// never a token. On the relayed leg it shows its tokens, sealed in envelopes,
// and never its credential.
package voter
