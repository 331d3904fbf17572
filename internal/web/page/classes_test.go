package page

import (
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/livetest"
)

// classedVillage lets its foreign residents vote only on the park.
func classedVillage(t testing.TB, referenda ...federation.DraftReferendum) *livetest.Federation {
	spec := federationtest.WithClasses(100, 0, 1, 1, 1)
	spec.Referenda = nil
	for i := range referenda {
		referenda[i].Classes = []int{federationtest.Citizen}
	}
	referenda[park].Classes = append(referenda[park].Classes, federationtest.Foreign)
	return livetest.StartAmong(t, spec, referenda...)
}

func (s *polling) voteAsAForeignResident(t *testing.T) {
	code := func(lanes federation.Lanes) string {
		return s.Credentials[livetest.Home][s.WithLanes(livetest.Home, lanes)[0]].Code()
	}
	p := s.open(t, s.url)
	p.signIn(code(0))
	p.says("is not for this vote")
	p.visit(s.url)
	p.signIn(code(federation.Lane(park)))
	p.at("choose")
	p.says("old quarry")
	p.hides("coastal railway", markup)
	p.click(option(park, 1))
	p.click("#review")
	p.click("#cast")
	s.saved(p, heldHeading)
	p.hides("coastal railway", "Answer the other questions")
}
