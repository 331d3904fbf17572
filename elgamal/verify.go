package elgamal

import (
	"crypto/rand"
	"slices"

	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
)

// factorSize is the length of the random factor by which an equation is weighted. Its
// top two bits are cleared, which saves a window.
const factorSize = 16

// A claim is a ballot's three equations, added up with random factors.
type claim struct {
	index  int      // among the ballots
	first  int      // the position of its first point in the list
	own    []number // the factor of each of its points
	shared []number // on the other side: of G, each Yⱼ, and the generators
}

// A verifier holds the decoded points of some ballots, after those that they share.
type verifier struct {
	list   bulk.List
	shared int // how many those are
	true   []claim
	bad    []int
}

// Verify checks ballots together, for much less than checking each. It returns the
// sum of the true ones, and the positions of the false ones in ascending order.
func (k *Key) Verify(ballots []Ballot) (sum Sum, bad []int) {
	n, points := k.Choices(), ballotPoints(k.Choices())
	v := verifier{shared: len(k.shared())}
	encoded := append(make([]bulk.Encoded, 0, v.shared+len(ballots)*points), k.shared()...)
	numbers, random := make([]number, len(ballots)*(points+v.shared)), make([]byte, len(ballots)*3*factorSize)
	rand.Read(random)
	claims := make([]claim, 0, len(ballots))
	for i, b := range ballots {
		room := numbers[i*(points+v.shared):]
		c := claim{index: i, first: len(encoded), own: room[:points], shared: room[points:][:v.shared]}
		if len(b) == BallotSize(n) && k.weigh(&c, b, random[i*3*factorSize:]) {
			claims, encoded = append(claims, c), group.AppendEach(encoded, b[:points*size])
		} else {
			v.bad = append(v.bad, i)
		}
	}
	var noPoints []int
	v.list, noPoints = bulk.Decode(encoded)
	claims = slices.DeleteFunc(claims, func(c claim) bool {
		next, _ := slices.BinarySearch(noPoints, c.first)
		broken := next < len(noPoints) && noPoints[next] < c.first+points
		if broken {
			v.bad = append(v.bad, c.index)
		}
		return broken
	})
	v.search(claims)
	slices.Sort(v.bad)
	return sumsOf(v.list, n, len(v.true), func(i int) int { return v.true[i].first }), v.bad
}

// weigh works out a claim's factors. It reports false if a number is not reduced.
func (k *Key) weigh(c *claim, b Ballot, random []byte) bool {
	n := k.Choices()
	var room [MaxChoices]number
	f := room[:n]
	if !group.DecodeNumbers(f, b[ballotPoints(n)*size:]) {
		return false
	}
	w, weight := k.weight(b)
	e, z := k.challenge(weight, b), f[0]
	f[0] = e
	for j := 1; j < n; j++ {
		f[0].Subtract(&f[0], &f[j])
	}

	onR, onC, onT, factors := &c.own[0], c.own[1:], &c.own[1+n], c.own[2+n:]
	onG, onY, onH, onKL := &c.shared[0], c.shared[1:], &c.shared[1+n], c.shared[2+n:]
	for i := range factors {
		var short [size]byte
		copy(short[:factorSize], random[i*factorSize:])
		short[factorSize-1] >>= 2
		factors[i] = group.NumberOf(short)
	}
	first, second, third := &factors[0], factors[1], &factors[2]
	onR.Multiply(first, &e)
	onG.Multiply(first, &z)
	onT.Multiply(third, &e)
	onH.Multiply(third, &z)
	for j := range f {
		var x number
		if j > 0 {
			second.Multiply(&second, &w)
		}
		onC[j].Multiply(&second, &e)
		onY[j].Multiply(&second, &z)
		onG.Add(onG, x.Multiply(&second, &f[j]))
		onKL[2*j].Multiply(third, &f[j])
		onKL[2*j+1].Multiply(&onKL[2*j], x.Subtract(&e, &f[j]))
	}
	return true
}

// search sorts claims into the true and the false, by halves.
func (v *verifier) search(claims []claim) {
	switch {
	case len(claims) == 0:
	case v.holds(claims):
		v.true = append(v.true, claims...)
	case len(claims) == 1:
		v.bad = append(v.bad, claims[0].index)
	default:
		v.search(claims[:len(claims)/2])
		v.search(claims[len(claims)/2:])
	}
}

func (v *verifier) holds(claims []claim) bool {
	shared, points := make([]number, v.shared), len(claims[0].own)
	terms := make([]bulk.Term, 0, len(shared)+len(claims)*points)
	for i := range shared {
		for _, c := range claims {
			shared[i].Subtract(&shared[i], &c.shared[i])
		}
		terms = append(terms, bulk.Term{At: i, Scalar: group.ScalarOf(&shared[i])})
	}
	for i := range points { // so that the short factors stand together
		for _, c := range claims {
			terms = append(terms, bulk.Term{At: c.first + i, Scalar: group.ScalarOf(&c.own[i])})
		}
	}
	return v.list.Combine(terms) == bulk.Encoded{}
}
