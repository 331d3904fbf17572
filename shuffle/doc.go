// Package shuffle lets a batch of voters each get a token that nobody can trace
// back to them, and cast a ballot with it. It is a DC-net of power sums that takes
// one round, finishes without its dropouts and names whoever jams it.
//
// Voters talk only to their office, and the office to one relay:
//
//  1. Stake. Before it joins, a voter commits to the powers of its token's tag and
//     the checksum of its ballot's envelope. Its join has only the hash of that
//     commitment, the promise, and a pad key.
//  2. Roster. The office seats the pad keys in a ring, and fixes all the promises.
//     Each voter agrees on a pad with each of its 24 neighbours, which one adds and
//     the other subtracts.
//  3. Answer. The voter sends its commitments, the padded vector of what they hold,
//     and a deposit for the relay: its envelopes and its pad secret.
//  4. Mix. The relay gets the deposits, and no vector. It returns the pads toward those
//     who did not answer. If the sum of the vectors then opens the sum of the commitments,
//     and gives a [Polynomial] whose roots are the tags, the office asks for the
//     envelopes, which come in an order that tells nothing.
//  5. Blame. Otherwise it asks for the pad secrets, and [Blame] names the cheats.
//
// A [Member] is the voter's side, a [Run] the office's, and [Mix] the relay's.
// They take messages and return messages: no clock, no I/O. None is safe for
// concurrent use. docs/shuffle.md gives every byte.
//
// The files named v1 and v2 check what releases up to 0.5.0 and 0.6.0 have stored.
package shuffle
