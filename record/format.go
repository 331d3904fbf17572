package record

import (
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/wire"
)

var (
	// ErrMalformed means that bytes do not follow their format, or name
	// something that the manifest lacks.
	ErrMalformed = wire.ErrMalformed
	// ErrSignature means that a ballot or declaration lacks a valid signature.
	ErrSignature = errors.New("bad signature")
	// ErrNotIncluded means that a Merkle path does not lead to the signed root.
	ErrNotIncluded = errors.New("not included")
	// ErrInconsistent means that well-formed records contradict each other
	// or the manifest: a wrong sum, or a slot that holds another seal.
	ErrInconsistent = errors.New("inconsistent record")
)

// version opens each binary format of this package.
const version = 1

// secondSeal reports whether a vote has seals of version 2. Only those count
// "no answer" and the voters who were not served, and only their logs go on
// after the last ballot.
func secondSeal(m *federation.Manifest) bool { return m.Version >= 3 }

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

func inconsistent(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInconsistent, fmt.Sprintf(format, args...))
}

// parse reads one value that must fill b.
func parse[T any](what string, b []byte, read func(*wire.Reader) T) (T, error) {
	r := wire.NewReader(b)
	value := read(r)
	if err := r.Done(); err != nil {
		var none T
		return none, fmt.Errorf("%s: %w", what, err)
	}
	return value, nil
}
