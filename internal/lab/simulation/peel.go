package simulation

import (
	"math"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"referendum/elgamal"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

// Hidden stands for a count that does not show.
const Hidden = math.MinInt

// Peel adds up some ballots of one referendum, subtracts others, and takes off what the
// secrets of some sides give. It returns the count that then shows for each choice.
// That is all that the owners of those secrets can do without breaking the group.
func (s *Simulation) Peel(office int, plus, minus []record.Ballot, sides ...elgamal.Side) (counts []int) {
	points := s.peeled(office, plus, sides)
	if len(minus) > 0 {
		for j, p := range s.peeled(office, minus, sides) {
			points[j].Sub(points[j], p)
		}
	}
	for _, p := range points {
		for range minus {
			p.Add(p, curve.RISTRETTO_BASEPOINT_POINT)
		}
		count := -len(minus)
		for ; count <= len(plus) && !p.IsIdentity(); count++ {
			p.Sub(p, curve.RISTRETTO_BASEPOINT_POINT)
		}
		if count > len(plus) {
			count = Hidden
		}
		counts = append(counts, count)
	}
	return counts
}

func (s *Simulation) peeled(office int, ballots []record.Ballot, sides []elgamal.Side) (points []*curve.RistrettoPoint) {
	var sums []elgamal.Sum
	for _, b := range ballots {
		sums = append(sums, elgamal.Ballot(b.Encrypted).Sum())
	}
	sum := must.Get(elgamal.Add(sums...))
	at := func(b []byte, i int) *curve.RistrettoPoint {
		return must.Get(new(curve.RistrettoPoint).SetCompressed((*curve.CompressedRistretto)(b[32*i:])))
	}
	for j := range sum.Choices() {
		points = append(points, at(sum, 1+j))
	}
	for _, side := range sides {
		share := s.share(office, ballots[0].Referendum, sum, side)
		for j, p := range points {
			p.Sub(p, at(share, j))
		}
	}
	return points
}

func (s *Simulation) share(office, referendum int, sum elgamal.Sum, side elgamal.Side) elgamal.Share {
	f, keys := s.Federation, s.Keys(office)
	if side == elgamal.Office {
		part := elgamal.Derive(f.Secrets[office][0].Shared, elgamal.Scope(f.Manifest.Hash, office, referendum), side, sum.Choices())
		return must.Get(part.Share([32]byte{}, sum))
	}
	w := recordtest.Warrant(f, keys, record.Closing{Office: office, Referendum: referendum, Sum: sum})
	return must.Get(w.Share(keys.Dealer(), f.Secrets[keys.Dealer()][0]))
}
