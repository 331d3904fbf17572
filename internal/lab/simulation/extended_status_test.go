package simulation_test

import (
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestTheOfficesAboveKnowBothExtensionsOfATown(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	s.Pass(5 * time.Second)
	first, second := federationtest.Opens.Add(extendedCloses-10*time.Second), federationtest.Opens.Add(extendedCloses)
	all := recordtest.Signed(s.Federation, must.Get(record.NewExtension(s.Manifest, heldTop, record.Extension{Closes: first, Reason: "Storm"})))
	must.Do(insist(t, s, leaf, func(n simulation.Node) (bool, error) { return n.Order(all) }))
	s.Pass(2 * time.Second)
	orderM(t, s)
	s.Pass(2 * time.Second)
	for office, child := range map[int]string{heldParent: "M", heldTop: "P"} {
		if said := s.Running(office)[0].Status().Referenda[0]; !said.Closes.Equal(first) || !said.Extended[child].Equal(second) {
			t.Errorf("office %d says %+v", office, said)
		}
	}
}

func TestAnExtensionOfThePaperPollsHidesNoneOnline(t *testing.T) {
	t.Parallel()
	for _, online := range []time.Duration{laterPaperClose - time.Second, laterPaperClose} {
		v := newTwoPolls(t, 1, plannedPaperClose)
		v.Pass(5 * time.Second)
		v.must(v.order(v.village, v.extension(v.village, laterPaperClose, true)))
		v.Pass(2 * time.Second)
		v.must(v.order(v.village, v.extension(v.village, online, false)))
		v.Pass(2 * time.Second)
		for office, child := range map[int]string{v.Federation.Office("Q"): "V", v.top: "Q"} {
			said := v.Running(office)[0].Status().Referenda[0]
			if !said.Extended[child].Equal(federationtest.Opens.Add(online)) || !said.LastPoll().Equal(federationtest.Opens.Add(laterPaperClose)) {
				t.Errorf("office %d says %+v", office, said)
			}
		}
	}
}
