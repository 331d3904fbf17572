package monitor_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/officials/monitor"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestATotalThatIsHeldUpRaisesTheAlarm(t *testing.T) {
	later := time.Now().Add(time.Hour)
	for name, c := range map[string]struct {
		office string
		change func(office string, r *api.ReferendumStatus) (answers bool)
		words  []string
	}{
		"a province is dead while its towns are extended": {"TOP", func(office string, r *api.ReferendumStatus) bool {
			if office == "TOP" {
				r.Phase, r.WaitsFor = api.Open, []string{"O-0"}
			} else if strings.HasPrefix(office, "O-0-") {
				r.Phase, r.Closes = api.Open, later
			}
			return office != "O-0"
		}, []string{"The total of rail is held up", "!declare-failed"}},
		"a town waits for its holders": {"O-0-0", func(office string, r *api.ReferendumStatus) bool {
			if office == "O-0-0" {
				r.Phase, r.Holders = api.Closed, []string{"O-1-0"}
			}
			return true
		}, []string{"held up", "referendum recover"}},
		"a seal does not reach the parent": {"TOP", func(office string, r *api.ReferendumStatus) bool {
			if office == "TOP" {
				r.Phase, r.WaitsFor = api.Closed, []string{"O-1"}
			}
			return true
		}, []string{"held up", "can reach each other", "!Nothing needs to be done"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplicas(func(name string, s *api.Status) bool {
				office, _, _ := strings.Cut(name, "/")
				return c.change(office, &s.Referenda[0])
			}, 2, 2)
			snapshot, err := monitor.Poll(t.Context(), r, r.Office(c.office), nil)
			if err != nil {
				t.Fatal(err)
			}
			if v := snapshot.View(snapshot.Root); wantText(t, v, c.words...) != "" && !v.Verdict.Alarm {
				t.Error("no alarm")
			}
		})
	}
}

func answering(silent ...string) func(string, *api.Status) bool {
	return func(name string, s *api.Status) bool {
		s.Referenda[0].Phase = api.Open
		return !slices.Contains(silent, name)
	}
}

func openFor(spec federationtest.Spec) *federationtest.Federation {
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now().Add(time.Hour)}}
	return federationtest.New(spec)
}

func TestAManifestThatTakesNoVotersHasStoppedTheVote(t *testing.T) {
	spec := federationtest.Tree(100, 2)
	spec.Version = federation.KeysVersion - 1
	wantText(t, replicas{Federation: openFor(spec), change: answering()}.poll(t, nil).View(0), "Voting has stopped", "takes no voters")
}

func TestADeadAddedDoorIsAWarning(t *testing.T) {
	spec := federationtest.Tree(100, 2)
	spec.Offices[1].Doors = 1
	wantText(t, replicas{Federation: openFor(spec), change: answering("O-0/3")}.poll(t, nil).View(0), "Voting goes on", "added door 0 does not answer")
}

func TestOneGlanceShowsATownWithoutRelays(t *testing.T) {
	r := closingIn(time.Hour, func(_ string, s *api.Status) bool {
		s.Relays.Reachable = 0
		return true
	}, 2)
	if o := monitor.Glance(t.Context(), r, 1, nil); o.Health != monitor.Down {
		t.Errorf("it is %v", o.Health)
	}
}

func TestTheTurnoutOfSealedOfficesIsThatOfTheResults(t *testing.T) {
	r := newReplicas(func(string, *api.Status) bool { return true }, 2)
	sealed := recordtest.Sealed(r.Federation, 0, 1, 30, 20, 0)
	sealed.Seal.Tokens, sealed.Seal.NoAnswer = 60, 10
	r.recorded = []record.Filling{{}, sealed, recordtest.Failed(r.Federation, 0, 2, "It came back too late")}
	if turnout := r.poll(t, nil).View(0).Referenda[0].Turnout(); turnout != "25.0%" {
		t.Errorf("the turnout is %s", turnout)
	}
}

func TestAnOfficeWhoseLeaderIsStalledIsDown(t *testing.T) {
	spec := federationtest.Tree(100, 2)
	spec.Replicas = 5
	r := replicas{Federation: openFor(spec), change: func(name string, s *api.Status) bool {
		if name == "O-0/0" {
			s.Ready, s.Waiting, s.Alarm = false, "stalled", "keepers are away"
		}
		return answering("O-0/4")(name, s)
	}}
	wantText(t, r.poll(t, nil).View(0), "Voting has stopped at 1 of 2", "stalled")
}

func TestEachTotalThatIsHeldUpIsNamed(t *testing.T) {
	spec, closes := federationtest.Tree(100, 2), time.Now().Add(-time.Minute)
	for _, id := range []string{"rail", "road"} {
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{ID: id, Opens: closes.Add(-time.Hour), Closes: closes})
	}
	r := replicas{Federation: federationtest.New(spec), change: func(name string, s *api.Status) bool {
		s.Referenda = []api.ReferendumStatus{{ID: "rail", Phase: api.Sealed}, {ID: "road", Phase: api.Sealed}}
		for i := 0; i < 2 && strings.HasPrefix(name, "TOP"); i++ {
			s.Referenda[i].Phase, s.Referenda[i].WaitsFor = api.Closed, []string{"O-1"}
		}
		return true
	}}
	snapshot, err := monitor.Poll(t.Context(), r, r.Office("TOP"), nil)
	if err != nil {
		t.Fatal(err)
	}
	wantText(t, snapshot.View(snapshot.Root), "rail is held up", "road is held up")
}
