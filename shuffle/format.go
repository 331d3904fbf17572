package shuffle

import (
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/sig"
)

// version is the first byte of every format that is stored or published.
const version = 2

var (
	// ErrInvalid means that a message is well formed but breaks a rule.
	ErrInvalid = errors.New("invalid shuffle message")
	// ErrOutOfTurn means that a message or call does not fit the step that the
	// run is at. It changes nothing.
	ErrOutOfTurn = errors.New("out of turn in the shuffle")
	// ErrVoid means that too many have dropped out for the run to hide the rest.
	ErrVoid = errors.New("the run is void")
	// ErrJammed means that the run does not decode, and calls for blame.
	ErrJammed = errors.New("the run is jammed")
)

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

// checkStatement returns an error unless a replica of that office signed s.
func checkStatement(m *federation.Manifest, office int, purpose sig.Purpose, s federation.Statement, memo *sig.Memo) error {
	if s.Office != office {
		return invalid("the %s is from another office", purpose)
	}
	return m.CheckSigned(purpose, s, memo)
}

func checkMunicipal(m *federation.Manifest, office int) error {
	if !m.HasOffice(office) || !m.Offices[office].Municipal() {
		return invalid("office %d takes no votes", office)
	}
	return nil
}
