package shuffle

import (
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/wire"
)

// version is the first byte of every format that is stored or published.
const version = 3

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

func checkMunicipal(m *federation.Manifest, office int) error {
	if !m.HasOffice(office) || !m.Offices[office].Municipal() {
		return invalid("office %d takes no votes", office)
	}
	return nil
}

// readVersion reads the first byte of a transcript or of evidence. Each version spends
// entitlements and binds ballots in its own way, so a manifest admits only one.
func readVersion(m *federation.Manifest, r *wire.Reader) (int, error) {
	got, want := r.VersionUpTo(version), 1
	if m.Version >= federation.KeysVersion {
		want = version
	} else if m.Version >= federation.MixVersion {
		want = 2
	}
	if r.Err() == nil && got != want {
		return 0, invalid("a run of version %d is not valid under a manifest of version %d", got, m.Version)
	}
	return got, r.Err()
}

// appendBlocks appends seeds, hashes or keys.
func appendBlocks(b []byte, blocks [][32]byte) []byte {
	b = slices.Grow(b, len(blocks)*32)
	for i := range blocks {
		b = append(b, blocks[i][:]...)
	}
	return b
}

func readBlocks(r *wire.Reader, count int) [][32]byte {
	blocks := make([][32]byte, count)
	for i := range blocks {
		r.Fill(blocks[i][:])
	}
	return blocks
}
