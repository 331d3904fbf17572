package unlinkability

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// A suspicion says how strongly an analysis suspects each member of a ballot.
// A nil answer means that it makes no guess about that ballot.
type suspicion func(b *batch, x ballot) func(member) float64

// A score compares an analysis with guessing within each batch.
type score struct {
	ballots      int
	hits, chance float64 // first guesses that were right, ties shared; and as many by luck

	// excess sums how far above the middle the true owners rank, so it also
	// notices an analysis that only narrows the field. Its variance is exact for
	// ballots dealt to members at random.
	excess, variance float64
}

// z returns the excess in standard deviations. Luck passes 4 once in 30,000 times.
func (s score) z() float64 {
	if s.variance < 1e-9 {
		return 0
	}
	return s.excess / math.Sqrt(s.variance)
}

func (s score) beatsGuessing() bool { return s.z() > 4 || s.hits > s.chance+4*math.Sqrt(s.chance)+2 }

func (s score) String() string {
	return fmt.Sprintf("%.1f of %d right (%.1f by chance), z = %.1f", s.hits, s.ballots, s.chance, s.z())
}

func (s *score) merge(other score) {
	*s = score{s.ballots + other.ballots, s.hits + other.hits, s.chance + other.chance, s.excess + other.excess, s.variance + other.variance}
}

func (v *vote) score(batches []*batch, suspect suspicion) (s score) {
	for _, b := range batches {
		var rows [][]float64
		var owners []int
		for _, x := range b.ballots {
			if weigh := suspect(b, x); weigh != nil {
				row := make([]float64, len(b.members))
				for i, m := range b.members {
					row[i] = weigh(m)
				}
				rows = append(rows, row)
				owners = append(owners, slices.IndexFunc(b.members, func(m member) bool { return m.credential == v.owners[x.Token] }))
			}
		}
		s.add(rows, owners, len(b.members))
	}
	return s
}

// add scores one batch of n: a row of suspicions for each ballot, and its true owner.
func (s *score) add(rows [][]float64, owners []int, n int) {
	var squares float64
	columns := make([]float64, n)
	for i, row := range rows {
		sorted := slices.Sorted(slices.Values(row))
		for j, weight := range row {
			below, _ := slices.BinarySearch(sorted, weight)
			upTo, _ := slices.BinarySearch(sorted, math.Nextafter(weight, math.Inf(1)))
			rank := float64(below+upTo-n) / float64(2*n) // centred, and the same for ties
			squares, columns[j] = squares+rank*rank, columns[j]+rank
			if j != owners[i] {
				continue
			}
			if s.excess += rank; upTo == n {
				s.hits += 1 / float64(upTo-below)
			}
		}
		s.ballots, s.chance = s.ballots+1, s.chance+1/float64(n)
	}
	// Hoeffding's variance of a sum over a random permutation.
	for _, column := range columns {
		squares -= column * column / float64(n)
	}
	s.variance += squares / float64(n-1)
}

// expect fails unless an analysis guesses in the defended vote, and succeeds in the control.
func expect(t *testing.T, defended, control score) {
	t.Helper()
	t.Logf("defended: %v; control: %v", defended, control)
	if defended.ballots == 0 || defended.beatsGuessing() {
		t.Error("the analysis beats guessing, or had nothing to guess")
	}
	if control.z() < 4 {
		t.Error("the analysis fails even without the defence")
	}
}

// fraction returns the share of items whose key is below that of one of them.
func fraction[T any, K cmp.Ordered](items []T, one T, key func(T) K) float64 {
	below, own := 0, key(one)
	for _, item := range items {
		if key(item) < own {
			below++
		}
	}
	return float64(below) / float64(len(items))
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func TestScoreOfBlindGuessesIsStandardNormal(t *testing.T) {
	const trials, n = 2000, 12
	random := rand.New(rand.NewPCG(1, 1))
	var sum, squares float64
	for range trials {
		rows := make([][]float64, 8)
		for i := range rows {
			for j := range n {
				rows[i] = append(rows[i], float64(j/4+random.IntN(2))) // ties, and a bias that all rows share
			}
		}
		var s score
		s.add(rows, random.Perm(n), n)
		sum, squares = sum+s.z(), squares+s.z()*s.z()
	}
	if mean, variance := sum/trials, squares/trials; math.Abs(mean) > 0.1 || math.Abs(variance-1) > 0.1 {
		t.Fatalf("mean %.2f, variance %.2f", mean, variance)
	}
}
