package shuffle

import "referendum/sig"

// An Engine does the two heavy steps of a member's answer, on a platform that is faster
// at them than Go, as a browser is. After an error, Go does them.
type Engine interface {
	// Agree returns the 32 bytes of X25519 between a secret and each peer, one after another.
	Agree(secret [32]byte, peers []sig.ExchangeKey) ([]byte, error)
	// Expand returns size bytes of each seed's key stream, one after another: AES-256 in
	// counter mode, from a counter of zero.
	Expand(seeds []Seed, size int) ([]byte, error)
}

// addPadsByEngine reports false, and leaves v alone, if the engine fails.
func (m *Member) addPadsByEngine(v *vector, run RunID, position int, others []int, peers []sig.ExchangeKey) bool {
	engine := m.config.Engine
	agreed, err := engine.Agree(m.pad.Secret, peers)
	if err != nil || len(agreed) != 32*len(others) {
		return false
	}
	seeds, size := make([]Seed, len(others)), len(v.wholes)*wholeSize
	for i, other := range others {
		seeds[i] = padSeed(run, position, other, [32]byte(agreed[32*i:]))
	}
	pads, err := engine.Expand(seeds, size)
	if err != nil || len(pads) != size*len(others) {
		return false
	}
	for i, other := range others {
		v.applyPad(pads[size*i:], position, other)
	}
	return true
}
