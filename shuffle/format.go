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
