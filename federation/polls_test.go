package federation_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
)

func TestOfficialsMeanATimeAsThePlanDid(t *testing.T) {
	closes, until := federationtest.Closes, federationtest.Closes.Add(24*time.Hour)
	spec := federationtest.Flat(30)
	spec.Referenda = []federation.DraftReferendum{
		{ID: "online"},
		{ID: "plain", PaperCloses: closes.Add(5 * time.Hour)},
		{ID: "firm", PaperCloses: closes.Add(5 * time.Hour), Deadlines: federation.Deadlines{Firm: true, PaperDeadline: closes.Add(2 * time.Hour)}},
	}
	m := federationtest.New(spec).Manifest
	for id, want := range map[string]struct{ online, paper, last time.Duration }{
		"online": {0, 0, -m.Mixing.LastCall}, "plain": {0, 0, 5 * time.Hour}, "firm": {m.Mixing.LastCall, 3 * time.Hour, 2 * time.Hour},
	} {
		q, _ := m.ReferendumIndex(id)
		online, paper := m.ClosingFor(q, false, until), m.ClosingFor(q, true, until)
		if online.Sub(until) != want.online || paper.Sub(until) != want.paper || m.LastDeadline(q).Sub(closes) != want.last {
			t.Errorf("%s closes at %v and on paper at %v, and its last deadline is %v", id, online, paper, m.LastDeadline(q))
		}
		if id == "firm" && (!m.DeadlineBefore(q, false, online).Equal(until) || !m.DeadlineBefore(q, true, paper).Equal(until)) {
			t.Error("voters get another deadline than officials have given")
		}
	}
}
