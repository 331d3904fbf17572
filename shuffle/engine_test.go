package shuffle

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/sig"
)

// A plainEngine is Go's own cryptography, and fails where it is told to.
type plainEngine struct{ agree, expand error }

func (e plainEngine) Agree(secret [32]byte, peers []sig.ExchangeKey) (all []byte, _ error) {
	own := sig.NewExchange(secret)
	for _, peer := range peers {
		agreed, _ := own.Agree(peer)
		all = append(all, agreed[:]...)
	}
	return all, e.agree
}

func (e plainEngine) Expand(seeds []Seed, size int) (all []byte, _ error) {
	for _, seed := range seeds {
		all = append(all, expand(make([]byte, size), seed)...)
	}
	return all, e.expand
}

func TestAnEngineChangesNoPad(t *testing.T) {
	random, m := rand.NewChaCha8([32]byte{}), &federation.Manifest{Mixing: federation.Mixing{Largest: 40}}
	roster := &Roster{Header: Header{seating: seating{Size: 40}}}
	for range roster.Size {
		roster.Pads = append(roster.Pads, sig.NewExchange(sig.Random(random)).Public)
	}
	member := &Member{pad: sig.NewExchange(sig.Random(random))}
	padded := func(engine Engine) wholes {
		v := newVector(m, 3)
		member.config.Engine = engine
		member.addPads(v, roster, 5)
		return v.wholes
	}
	for _, engine := range []plainEngine{{}, {agree: errors.ErrUnsupported}, {expand: errors.ErrUnsupported}} {
		if !slices.Equal(padded(engine), padded(nil)) {
			t.Errorf("%+v gave other pads", engine)
		}
	}
}
