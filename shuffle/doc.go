// Package shuffle lets a batch of voters each get a token that nobody can trace
// back to them, and cast a ballot with it. It is a DC-net of power sums that
// finishes without its dropouts and names whoever jams it.
//
// Voters talk only to their office, and the office to one relay:
//
//  1. Run keys. The relay signs two fresh keys: an escrow key and a mix key.
//  2. Roster. The office seats the voters' pad keys in a ring. Each voter agrees
//     on a pad with each of its 24 neighbours, which one adds and the other
//     subtracts.
//  3. Commit. The voter sends the hash of its vector, which holds the powers of
//     its token's tag under its pads, and its pad secret sealed to the escrow key.
//  4. Vector. Once the office has signed the list of commitments, the voter sends
//     the vector itself, and a deposit: its ballots in envelopes for the office,
//     all sealed to the mix key.
//  5. Mix. The relay gets the deposits, the sum of the vectors, and the escrows of
//     those who sent no vector. It removes their pads. If the sum then gives a
//     [Polynomial] whose roots are the tags, it answers with a [Spare]: the
//     envelopes in an order that tells nothing, locked once more.
//  6. Blame. Otherwise it gives up the escrow key, and [Blame] names the cheats.
//
// A [Member] is the voter's side, a [Run] the office's, and [Mix] the relay's.
// They take messages and return messages: no clock, no I/O. None is safe for
// concurrent use. docs/shuffle.md gives every byte.
//
// The files named v1 check what releases up to 0.5.0 have stored.
package shuffle
