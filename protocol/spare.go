package protocol

import (
	"errors"

	"referendum/federation"
	"referendum/shuffle"
	"referendum/sig"
)

const purposeSpare sig.Purpose = "spare"

// ErrFalseSpare means that a spare is not the word of its run's first relay.
var ErrFalseSpare = errors.New("the run's first relay did not sign it for these members")

// spareDigest ties a spare to its run and members, so it serves only an outcome with just those.
func spareDigest(m *federation.Manifest, run shuffle.RunID, members shuffle.Places, unsigned []byte) sig.Digest {
	return sig.Hash(m.Hash, purposeSpare, run[:], members.Append(nil), unsigned)
}

// SignSpare appends the first relay's signature to a run's encrypted bundle.
func SignSpare(m *federation.Manifest, key *sig.PrivateKey, run shuffle.RunID, members shuffle.Places, unsigned []byte) []byte {
	signature := key.Sign(spareDigest(m, run, members, unsigned))
	return append(unsigned, signature[:]...)
}

// CheckSpare returns what SignSpare signed, if the run's first relay did so.
func CheckSpare(m *federation.Manifest, office int, run shuffle.RunID, members shuffle.Places, spare []byte) ([]byte, error) {
	first, end := m.Replica(m.RelayOrder(office, run)[0]), len(spare)-len(sig.Signature{})
	if end < 0 || !first.Key.Verify(spareDigest(m, run, members, spare[:end]), sig.Signature(spare[end:])) {
		return nil, ErrFalseSpare
	}
	return spare[:end], nil
}
