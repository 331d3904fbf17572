package lodging

import (
	"referendum/internal/base/group"
	"referendum/sig"
)

// This file makes what a cheating voter would, for tests and rehearsals.

// SpoiltDeposit returns a deposit that an office takes, and that a holder must prove spoilt.
func (l *Lane) SpoiltDeposit(credential sig.PublicKey, seed [32]byte) Parcel {
	return l.deposit.junk(seed, credential)
}

// SpoiltEnvelope returns an envelope that an office must prove spoilt.
func (l *Lane) SpoiltEnvelope(seed [32]byte) Parcel { return l.envelope.junk(seed, sig.PublicKey{}) }

// junk returns a parcel whose maker's proof is true, and whose C commits to nothing.
func (l *layer) junk(seed [32]byte, owner sig.PublicKey) Parcel {
	e := group.HashNumber(l.scope, "parcel junk", seed[:])
	return l.sign(&e, owner, append(group.AppendPoints(seed[:], group.TimesBase(&e)), make([]byte, l.size)...))
}
