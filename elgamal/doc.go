// Package elgamal encrypts choices so that they can be added up unread, and only
// their sum is ever decrypted. It does no I/O and draws no secret: all that it
// makes follows from its arguments, so every replica makes the same bytes.
//
// The group is ristretto255, with the generator G. A question has n choices, and
// its [Key] a point Yⱼ for each. That is the sum of two parts, the office's and its
// holders', so decrypting takes a [Share] from both. A [Ballot] is
//
//	R = r·G,  Cⱼ = r·Yⱼ + mⱼ·G
//
// where mⱼ is 1 for the choice and 0 for the rest, with a proof that this is so.
// R is the ballot's token. Making the proof takes r, so it is also the token's
// signature. Ballots add up, point by point, to a [Sum] in which mⱼ is a count.
//
// docs/formats.md gives every format to the byte.
package elgamal
