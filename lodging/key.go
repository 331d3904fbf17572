package lodging

import (
	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/group"
	"referendum/wire"
)

// A Key is the encoded point to which one side's parcels are wrapped.
type Key [group.Size]byte

// A Secret opens the parcels of one side, in all of one office's lanes. It never changes.
type Secret struct {
	number group.Number
	public Key
}

// Derive returns the secret that a lasting seed gives for one office and side.
func Derive(seed [32]byte, m *federation.Manifest, office int, side elgamal.Side) *Secret {
	number := group.HashNumber(m.Hash, "lodging secret", wire.AppendU8(wire.AppendU32(nil, office), int(side)), seed[:])
	return &Secret{number, Key(group.Encode(group.TimesBase(&number)))}
}

// Public returns what the side publishes.
func (s *Secret) Public() Key { return s.public }
