package bulk

import (
	"sync"
	"sync/atomic"

	"referendum/internal/base/bulk/ifma"
	"referendum/internal/base/bulk/lookup"
)

var exposed atomic.Bool

// ExposeSecrets lets the time of every multiplication in this process depend on its secret.
// A simulated voter's draft then takes about half the CPU (journal/generator.md). It is off
// because timing could show a real voter's choice or a replica's key. Call it only in a process
// that is nothing but simulated voters.
func ExposeSecrets() { exposed.Store(true) }

// Exposed reports whether ExposeSecrets has been called.
func Exposed() bool { return lookup.Supported && exposed.Load() }

// BasePoint is X25519's.
var BasePoint = Encoded{9}

// peers has a func() *lookup.Fixed for each key that X25519Exposed has seen.
var peers sync.Map

// peerTable returns nil for a peer on the curve's twist.
func peerTable(peer Encoded) *lookup.Fixed {
	table, ok := peers.Load(peer)
	if !ok {
		table, _ = peers.LoadOrStore(peer, sync.OnceValue(func() *lookup.Fixed {
			if p, ok := lookup.FromMontgomery(peer); ok {
				return new(lookup.NewFixed(p))
			}
			return nil
		}))
	}
	return table.(func() *lookup.Fixed)()
}

// X25519Exposed is X25519 for a secret that needs no hiding. It keeps a table for each peer
// for good, so peers must be few and lasting.
func X25519Exposed(secret [32]byte, peers ...Encoded) []Encoded {
	points, clamped := make([]lookup.Point, len(peers)), Clamp(secret)
	for i, peer := range peers {
		table := peerTable(peer)
		if table == nil {
			return X25519(secret, peers)
		}
		points[i] = lookup.Identity()
		points[i].AddMultiple(*table, &clamped)
	}
	return lookup.Montgomery(points)
}

// PublicBaseMultiples is BaseMultiples for scalars that need no hiding.
func PublicBaseMultiples(scalars []Scalar) []Encoded {
	if tuned() && !ifma.Emulated || !lookup.Supported {
		return BaseMultiples(scalars)
	}
	points, table := make([]lookup.Point, len(scalars)), *peerTable(BasePoint)
	for i := range scalars {
		points[i] = lookup.Identity()
		points[i].AddMultiple(table, &scalars[i])
	}
	return lookup.Montgomery(points)
}

func combineExposed(set []Multiple) Encoded {
	total := lookup.Identity()
	for i := range set {
		total.AddMultiple(set[i].Of.lookup(), &set[i].Scalar)
	}
	return total.Ristretto()
}

// combineExposed takes terms of a Basis. It reports false unless they are its first points, in order.
func (l List) combineExposed(terms []Term) (Encoded, bool) {
	scalars := make([]Scalar, len(terms))
	for i := range terms {
		if terms[i].At != i {
			return Encoded{}, false
		}
		scalars[i] = terms[i].Scalar
	}
	return new(l.lookup().Combine(scalars)).Ristretto(), true
}
