// Package shuffle lets a batch of voters each get a token that nobody can trace
// back to them. It is a DC-net of power sums that finishes without its dropouts
// and names whoever jams it.
//
// A run goes through seven steps:
//
//  1. Join. A voter signs two fresh keys: a pad key and a mail key.
//  2. Roster. The office seats the joins in a ring. Each voter agrees on a pad
//     with each of its 24 neighbours, which one adds and the other subtracts.
//  3. Commit. The voter sends the hash of its vector, which is the powers of
//     its token's tag under its pads, and deals shares of its pad key.
//  4. Vector. Once the office has signed the list of commitments, the voter
//     sends the vector itself.
//  5. Recover. A relay rebuilds the pad keys of those whose vector is missing.
//  6. Issue. The pads cancel in the sum, which gives the [Polynomial] whose
//     roots are the tags. Anyone can recompute it from the [Transcript].
//  7. Blame. If the sum is no such polynomial, the run is void, members open
//     their keys, and [Blame] names the cheats.
//
// A [Member] is the voter's side, a [Run] the office's and a [Recovery] the
// relay's. They take messages and return messages: no clock, no I/O. None is
// safe for concurrent use. docs/shuffle.md gives every byte.
package shuffle
