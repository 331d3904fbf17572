package elgamal

import (
	"crypto/rand"
	"slices"
)

// A claim is a ballot's three equations, added up with random factors.
type claim struct {
	index  int
	points []*point
	own    []number // the factor of each of its points
	shared []number // on the other side: of G, each Yⱼ, and the generators
}

// Verify checks ballots together, for much less than checking each. It returns the
// sum of the true ones, and the positions of the false ones in ascending order.
func (k *Key) Verify(ballots []Ballot) (sum Sum, bad []int) {
	var claims []claim
	for i, b := range ballots {
		if c, ok := k.claimOf(b); ok {
			c.index = i
			claims = append(claims, c)
		} else {
			bad = append(bad, i)
		}
	}
	total := emptyTotal(k.Choices())
	var search func([]claim)
	search = func(claims []claim) {
		switch {
		case len(claims) == 0:
		case k.holds(claims):
			for _, c := range claims {
				total.add(c.points)
			}
		case len(claims) == 1:
			bad = append(bad, claims[0].index)
		default:
			search(claims[:len(claims)/2])
			search(claims[len(claims)/2:])
		}
	}
	search(claims)
	slices.Sort(bad)
	return total.encode(), bad
}

func (k *Key) claimOf(b Ballot) (c claim, ok bool) {
	n := k.Choices()
	if len(b) != BallotSize(n) {
		return c, false
	}
	f := make([]number, n)
	if c.points, ok = decodePoints(b[:ballotPoints(n)*size]); !ok || !decodeNumbers(f, b[ballotPoints(n)*size:]) {
		return c, false
	}
	w, weight := k.weight(b)
	e, z := k.challenge(weight, b), f[0]
	f[0] = e
	for j := 1; j < n; j++ {
		f[0].Sub(&f[0], &f[j])
	}

	c.own, c.shared = make([]number, ballotPoints(n)), make([]number, 2+3*n)
	onR, onC, onT, factors := &c.own[0], c.own[1:], &c.own[1+n], c.own[2+n:]
	onG, onY, onH, onKL := &c.shared[0], c.shared[1:], &c.shared[1+n], c.shared[2+n:]
	for i := range factors {
		var random [size]byte
		rand.Read(random[:size/2])
		factors[i] = numberOf(random)
	}
	first, second, third := &factors[0], factors[1], &factors[2]
	onR.Mul(first, &e)
	onG.Mul(first, &z)
	onT.Mul(third, &e)
	onH.Mul(third, &z)
	for j := range f {
		var x number
		onC[j].Mul(&second, &e)
		onY[j].Mul(&second, &z)
		onG.Add(onG, x.Mul(&second, &f[j]))
		second.Mul(&second, &w)
		onKL[2*j].Mul(third, &f[j])
		onKL[2*j+1].Mul(&onKL[2*j], x.Sub(&e, &f[j]))
	}
	return c, true
}

func (k *Key) holds(claims []claim) bool {
	points := slices.Concat([]*point{base}, k.points, generators(k.Choices()))
	factors := make([]*number, len(points))
	for i := range factors {
		factors[i] = new(number)
	}
	for _, c := range claims {
		for i := range c.shared {
			factors[i].Sub(factors[i], &c.shared[i])
		}
		for i, p := range c.points {
			points, factors = append(points, p), append(factors, &c.own[i])
		}
	}
	return new(point).MultiscalarMulVartime(factors, points).IsIdentity()
}
