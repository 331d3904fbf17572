package record

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"referendum/federation"
)

// Every count in a book is public for good, whichever town signed it and whether or not it still stands. So a new
// count must not give that of too few ballots when it is taken together with any of them.

// A pile is the opened ballots of one count, by the town that received them. Those that are contested are taken to be the host's.
type pile map[Town]uint64

func pileOf(r *Return) pile {
	if r.Count == nil {
		return nil
	}
	p := pile{}
	if own := r.ownOpened(); own > 0 {
		p[r.Town] = own
	}
	for _, guest := range r.Guests {
		p[guest.Town] = guest.Ballots
	}
	return p
}

func (r *Return) ownOpened() uint64 { return less(r.Received, r.Count.Contested) }

// without returns the ballots of the towns that another pile lacks.
func (p pile) without(q pile) (ballots uint64) {
	for town, n := range p {
		if q[town] == 0 {
			ballots += n
		}
	}
	return ballots
}

// meets reports whether a return counts ballots of one of the pile's towns.
func (p pile) meets(r *Return) bool {
	return r.Count != nil && r.ownOpened() > 0 && p[r.Town] > 0 || slices.ContainsFunc(r.Guests, func(g Guest) bool { return p[g.Town] > 0 })
}

// SharesBallots reports whether two returns both count ballots of some town.
func (r *Return) SharesBallots(other *Return) bool { return pileOf(r).meets(other) }

// Repeats reports whether a return gives the figures of an earlier one, and at most corrects whose ballots they were.
func (r *Return) Repeats(earlier *Return) bool {
	if r.Count != nil && earlier.Count != nil && r.Count.Ballots() != earlier.Count.Ballots() { // a sheet asks this of each pair of towns
		return false
	}
	return reflect.DeepEqual(r.Count, earlier.Count) && r.SharesBallots(earlier)
}

// Exchanges returns how many ballots a return has in place of another town's in an earlier count, while it repeats that count's figures.
// Either the town was misnamed there, or the two have voted alike. Only officials know which.
func (r *Return) Exchanges(earlier *Return) uint64 {
	if !r.Repeats(earlier) {
		return 0
	}
	if own, other := pileOf(r), pileOf(earlier); other.without(own) > 0 {
		return own.without(other)
	}
	return 0
}

// CheckSubtraction is [CheckNewCount], unless a return can be a correction of whose ballots an earlier count had.
func CheckSubtraction(m *federation.Manifest, r *Return, published []*Return) error {
	if slices.ContainsFunc(published, r.Repeats) {
		return nil
	}
	return CheckNewCount(m, r, published)
}

// CheckNewCount makes sure that no count of too few ballots follows from a return and those published before it, unless it did without it.
func CheckNewCount(m *federation.Manifest, r *Return, published []*Return) error {
	if r.BelowFloor(m) { // see also [Book.CheckDecisive]
		return checkNeverMixed(m, r, published)
	}
	own := pileOf(r)
	linked, ballots := linkedTo(own, published)
	if len(linked) == 0 {
		return nil
	}
	search := subtraction{steps: maxSubtractionSteps}
	towns := slices.SortedFunc(maps.Keys(ballots), func(a, b Town) int { return cmp.Or(cmp.Compare(ballots[b], ballots[a]), a.Compare(b)) })
	for _, town := range towns {
		search.ballots = append(search.ballots, ballots[town])
	}
	// Of two counts with the same figures, the later may correct whose ballots they were. But both may be true.
	var all, uncorrected []factors
	for i, e := range linked {
		if all = append(all, pileOf(e).factors(towns)); !slices.ContainsFunc(linked[i+1:], e.Repeats) {
			uncorrected = append(uncorrected, all[i])
		}
	}
	if search.leaves(0, 0, own.factors(towns), uncorrected) {
		return nil
	}
	for _, e := range linked {
		if other := pileOf(e); own.meets(e) && (tooFew(m, own.without(other)) || tooFew(m, other.without(own))) {
			return showsNeighbour(m, e)
		}
	}
	if search.leaves(less(uint64(m.PaperFloor), 1), 0, own.factors(towns), all) || search.steps == 0 {
		return cannotFile("together with return number %d of %s and others, it would show how a neighbour with fewer than %d ballots voted",
			linked[0].Revision, linked[0].Town.ID(m), m.PaperFloor)
	}
	return nil
}

// checkNeverMixed refuses to count a few ballots alone that a count has had together with others, since it would show those too.
func checkNeverMixed(m *federation.Manifest, r *Return, published []*Return) error {
	if joint := jointCountOf(r.Town, published); joint != nil && len(r.Guests) == 0 && !slices.ContainsFunc(published, r.recountsOwn) {
		return cannotFile("%v, and %s", ErrBelowFloor, countTogether(m, joint))
	}
	return nil
}

// CheckFirstJointCount makes sure that a count of several towns below the floor is a recount, or has only ballots that no
// count has had. Otherwise the difference would show some of them apart, which need not matter. It passes over a count that was corrected.
func CheckFirstJointCount(m *federation.Manifest, r *Return, published []*Return) error {
	if !r.BelowFloor(m) || len(r.Guests) == 0 || slices.ContainsFunc(published, r.recountsOwn) {
		return nil
	}
	for i, earlier := range published {
		if r.SharesBallots(earlier) && !slices.ContainsFunc(published[i+1:], earlier.Repeats) {
			return showsNeighbour(m, earlier)
		}
	}
	return nil
}

func (r *Return) recountsOwn(earlier *Return) bool {
	return earlier.Town == r.Town && r.Recounts(earlier)
}

// jointCountOf returns the last count that had a town's ballots together with others, or nil.
// It leaves out one that was corrected, and any other town that has turned out to have none.
func jointCountOf(town Town, published []*Return) *Return {
	last := map[Town]*Return{}
	for _, r := range published {
		if last[r.Town] == nil || r.Revision >= last[r.Town].Revision {
			last[r.Town] = r
		}
	}
	for i, r := range slices.Backward(published) {
		p := pileOf(r)
		if p[town] == 0 || slices.ContainsFunc(published[i+1:], r.Repeats) {
			continue
		}
		for other := range p {
			if now := last[other]; other != town && (now == nil || now.Count == nil || now.ownOpened() > 0) {
				return r
			}
		}
	}
	return nil
}

func countTogether(m *federation.Manifest, joint *Return) string {
	return fmt.Sprintf("they were counted with others in return number %d of %s, so they can be counted only with those again. "+
		"If they were never in it, that town first gives the same figures with its true neighbours", joint.Revision, joint.Town.ID(m))
}

func showsNeighbour(m *federation.Manifest, earlier *Return) error {
	return cannotFile("its difference from return number %d of %s would show how a neighbour with fewer than %d ballots voted",
		earlier.Revision, earlier.Town.ID(m), m.PaperFloor)
}

// linkedTo returns, in their order, the counts that share a town with a pile or with another of them. It also gives the ballots that each town was last said to have.
func linkedTo(own pile, published []*Return) (linked []*Return, ballots pile) {
	ballots = maps.Clone(own)
	for known := 0; known < len(ballots); {
		known, linked = len(ballots), nil
		for _, r := range published {
			if ballots.meets(r) {
				linked = append(linked, r)
				maps.Copy(ballots, pileOf(r))
			}
		}
	}
	maps.Copy(ballots, own)
	return linked, ballots
}

// factors say how often each town's ballots are in a sum of counts. They are taken modulo a prime, so that none grows.
type factors []uint64

const (
	factorPrime = 1<<26 - 5
	// maxSubtractionSteps bounds an office's work on one return. Counts that are too tangled for it are not published.
	maxSubtractionSteps = 1 << 14
)

func (p pile) factors(towns []Town) factors {
	f := make(factors, len(towns))
	for i, town := range towns {
		f[i] = min(p[town], 1)
	}
	return f
}

// cancelled returns a multiple of f, less the multiple of another sum that takes one town out of it.
func (f factors) cancelled(town int, by factors) factors {
	if f[town] == 0 {
		return f
	}
	rest := make(factors, len(f))
	for i := range f {
		rest[i] = (f[i]*by[town] + (factorPrime-by[i])*f[town]) % factorPrime
	}
	return rest
}

// A subtraction searches the sums and differences of some counts.
type subtraction struct {
	ballots []uint64 // of each town
	steps   int      // that are left
}

// leaves reports whether multiples of the others can be taken from a sum so that, from one town on, at most so many ballots remain in it.
// Each town either remains, or is cancelled by one of the others, which is then used up.
func (s *subtraction) leaves(most uint64, town int, sum factors, others []factors) bool {
	if town == len(sum) {
		return true
	}
	remains := func() bool { return s.ballots[town] <= most && s.leaves(most-s.ballots[town], town+1, sum, others) }
	by := slices.IndexFunc(others, func(f factors) bool { return f[town] != 0 })
	switch {
	case by < 0 && sum[town] == 0:
		return s.leaves(most, town+1, sum, others)
	case by < 0:
		return remains()
	case s.steps == 0:
		return false
	}
	s.steps--
	rest := slices.Delete(slices.Clone(others), by, by+1)
	for i, f := range rest {
		rest[i] = f.cancelled(town, others[by])
	}
	return s.leaves(most, town+1, sum.cancelled(town, others[by]), rest) || remains()
}
