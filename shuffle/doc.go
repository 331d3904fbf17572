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

import (
	"errors"
	"fmt"
)

// version is the first byte of every format that is stored or published.
const version = 1

var (
	// ErrInvalid means that a message is well formed but breaks a rule.
	ErrInvalid = errors.New("invalid shuffle message")
	// ErrOutOfTurn means that a message or call does not fit the step that the
	// run is at. It changes nothing.
	ErrOutOfTurn = errors.New("out of turn in the shuffle")
	// ErrLeftOut means that the run goes on without this voter, who must drop
	// its tokens and join again.
	ErrLeftOut = errors.New("left out of the run")
	// ErrVoid means that too many have dropped out for the run to hide the rest.
	// Its members join again and open nothing.
	ErrVoid = errors.New("the run is void")
	// ErrJammed means that the run does not decode, and calls for blame.
	ErrJammed = errors.New("the run is jammed")
)

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}
