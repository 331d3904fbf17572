package preflight

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
)

func healthy() api.Status {
	return api.Status{
		Ready: true, Clock: time.Now(),
		Peers: api.Reach{Reachable: 2, Total: 2}, Relays: api.Reach{Reachable: 3, Total: 3},
		Referenda: []api.ReferendumStatus{{ID: "federal", Phase: api.Pending}},
	}
}

func TestEachFaultIsReportedUnderItsTopic(t *testing.T) {
	spec := federationtest.Flat(1, 1, 1)
	spec.Offices[0].Doors = 1
	m := federationtest.New(spec).Manifest
	type status = api.Status
	var asked, pinged atomic.Int32
	for name, c := range map[string]struct {
		replica string
		spoil   func(*status) // nil: it does not answer
		want    []Topic
	}{
		"all is well":     {"M0/1", func(*status) {}, nil},
		"replica down":    {"M0/1", nil, []Topic{Keys}},
		"relay down":      {"M1/2", nil, []Topic{Relays, Holders}}, // it is both
		"parent down":     {"TOP/0", nil, []Topic{Holders, Parent}},
		"cut from both":   {"M0/1", func(s *status) { s.Holders.Total, s.Parent.Total = 9, 3 }, []Topic{Holders, Parent}},
		"holder down":     {"M2/2", nil, []Topic{Holders}},
		"door down":       {"M0/3", nil, []Topic{Keys}},
		"parent stopped":  {"TOP/0", func(s *status) { s.Ready = false }, []Topic{Holders, Parent}},
		"their clock":     {"TOP/0", func(s *status) { s.Clock = s.Clock.Add(time.Hour) }, []Topic{Clocks}},
		"an alarm":        {"M0/1", func(s *status) { s.Alarm = "a twin is running" }, []Topic{Peers}},
		"clock ahead":     {"M0/1", func(s *status) { s.Clock = s.Clock.Add(time.Hour) }, []Topic{Clocks}},
		"clock behind":    {"M0/1", func(s *status) { s.Clock = s.Clock.Add(-time.Hour) }, []Topic{Clocks}},
		"not ready":       {"M0/1", func(s *status) { s.Ready = false }, []Topic{Peers}},
		"no leader":       {"M0/1", func(s *status) { s.Leader = -1 }, []Topic{Peers}},
		"links missing":   {"M0/1", func(s *status) { s.Peers.Reachable, s.Relays.Reachable = 1, 2 }, []Topic{Peers, Relays}},
		"links come late": {"M0/1", func(s *status) { s.Peers.Reachable = int(asked.Add(1)) - 1 }, nil},
		"links just lost": {"M0/1", func(s *status) { s.Relays.Reachable = 3 / int(pinged.Add(1)) }, []Topic{Relays}},
		"a full disk":     {"M0/1", func(s *status) { s.FreeBytes = new(int64) }, []Topic{Disks}},
		"a keeper's disk": {"M2/0", func(s *status) { s.FreeBytes = new(m.Room(2) - 1) }, []Topic{Disks}},
		"room enough":     {"M2/0", func(s *status) { s.FreeBytes = new(m.Room(2)) }, nil},
		"a withdrawal":    {"M0/1", func(s *status) { s.Referenda[0].Withdrawn = true }, []Topic{Box}},
		"a lodged ballot": {"M0/1", func(s *status) { s.Referenda[0].Pool = &api.PoolStatus{Held: 1} }, []Topic{Box}},
		"a token issued":  {"M0/1", func(s *status) { s.Referenda[0].TokensIssued = 30 }, []Topic{Box}},
		"sealed already":  {"M0/1", func(s *status) { s.Referenda[0].Phase = api.Sealed }, []Topic{Box}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			problems, err := Run(t.Context(), m, []int{0}, func(_ context.Context, id federation.ReplicaID) (status, error) {
				s := healthy()
				if m.ReplicaName(id) == c.replica {
					if c.spoil == nil {
						return status{}, errors.New("no answer")
					}
					c.spoil(&s)
				}
				return s, nil
			})
			matches := func(p Problem, topic Topic) bool { return p.Topic == topic && strings.HasPrefix(p.Text, c.replica) }
			if err != nil || !slices.EqualFunc(problems, c.want, matches) {
				t.Errorf("got %v, %v; want %v", problems, err, c.want)
			}
		})
	}
}

func TestAnOfficeAboveNeedsItsKeepers(t *testing.T) {
	m := federationtest.New(federationtest.Flat(1, 1, 1)).Manifest
	problems, _ := Run(t.Context(), m, []int{m.Top}, func(_ context.Context, id federation.ReplicaID) (api.Status, error) {
		s := healthy()
		switch m.ReplicaName(id) {
		case "M1/0":
			return s, errors.New("no answer")
		case "TOP/2":
			s.Keepers = api.Reach{Reachable: 8, Total: 9}
		}
		return s, nil
	})
	if len(problems) != 2 || problems[0].Topic != Keepers || problems[1].Topic != Keepers {
		t.Errorf("got %v", problems)
	}
}

func TestAManifestThatTakesNoVotersIsNotReady(t *testing.T) {
	spec := federationtest.Flat(1, 1, 1)
	spec.Version = federation.KeysVersion - 1
	problems, _ := Run(t.Context(), federationtest.New(spec).Manifest, []int{0}, func(context.Context, federation.ReplicaID) (api.Status, error) { return healthy(), nil })
	if len(problems) != 1 || !strings.Contains(problems[0].Text, "takes no voters") {
		t.Errorf("got %v", problems)
	}
}
