package preflight

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestWhatSpeaksAgainstAStop(t *testing.T) {
	t.Parallel()
	type ids = []federation.ReplicaID
	m := federationtest.New(federationtest.Flat(1, 1, 1, 1, 1, 1)).Manifest
	town := &m.Offices[0]
	own, keeper := replicas(m, 0), replicas(m, town.Keepers[0])
	lacksKeeper := town.ID + " could count on only"
	for name, c := range map[string]struct {
		leaving, dead, starting, fresh ids
		leftOut                        []string
		want                           string // of the town
	}{
		"all is well":                    {leaving: ids{own[0], keeper[1]}},
		"it is dead already":             {leaving: own[:1], dead: own[:1]},
		"a majority at once":             {leaving: own[:2], want: "left with 1 of its 3"},
		"a peer is dead":                 {leaving: own[:1], dead: own[2:], want: "/2 does not answer"},
		"the last one has not caught up": {leaving: own[1:2], starting: own[:1], want: "/0 is not ready"},
		"it is only just back":           {leaving: own[1:2], fresh: own[:1], want: "/0 has only just started"},
		"a keeper lacks a replica":       {leaving: own[:1], dead: keeper[:1]},
		"a keeper is down":               {leaving: own[:1], dead: keeper, want: lacksKeeper},
		"and has been left out":          {leaving: own[:1], dead: keeper, leftOut: []string{m.Offices[town.Keepers[0]].ID}},
		"a keeper is not taken back yet": {leaving: keeper[1:2], leftOut: []string{m.ReplicaName(keeper[0])}, want: lacksKeeper},
		"the last relay":                 {leaving: town.Relays[:1], dead: town.Relays[1:], want: "without a relay"},
	} {
		objections := Stop(t.Context(), m, c.leaving, func(_ context.Context, id federation.ReplicaID) (api.Status, error) {
			if slices.Contains(c.dead, id) {
				return api.Status{}, api.ErrUnreachable
			}
			if slices.Contains(c.fresh, id) {
				return api.Status{Ready: true, UptimeS: 1}, nil
			}
			return api.Status{UptimeS: 60, Ready: !slices.Contains(c.starting, id), Applied: 1, LeftOut: c.leftOut}, nil
		})
		got := strings.Join(slices.DeleteFunc(objections, func(line string) bool { return !strings.HasPrefix(line, town.ID) }), "\n")
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: want %q, got %q", name, c.want, got)
		}
	}
}

func TestAStopWaitsForTheReplicaBefore(t *testing.T) {
	t.Parallel()
	m := federationtest.New(federationtest.Flat(1, 1)).Manifest
	var asked atomic.Int32
	objections, err := AwaitStop(t.Context(), m, replicas(m, 0)[1:2], func(_ context.Context, id federation.ReplicaID) (api.Status, error) {
		return api.Status{UptimeS: 60, Ready: id != federation.ReplicaID{} || asked.Add(1) > 2}, nil
	}, time.Hour)
	if len(objections) > 0 || err != nil || asked.Load() != 3 {
		t.Errorf("after %d rounds: %q, %v", asked.Load(), objections, err)
	}
}

func TestAHostsStopIncludesAServerThatHasMovedThere(t *testing.T) {
	t.Parallel()
	f := federationtest.New(federationtest.Flat(1, 1))
	m, own := f.Manifest, replicas(f.Manifest, 0)
	known, _ := f.Amendment(own[0], "spare.invalid:7100")
	unknown, _ := f.Amendment(own[1], "spare.invalid:7101")
	must.Do(m.Amend(m.EncodeAmendments(known)))
	leaving, objections, err := AwaitStopOf(t.Context(), m, []string{"spare.invalid"}, func(context.Context, federation.ReplicaID) (api.Status, error) {
		return api.Status{UptimeS: 60, Ready: true}, m.Amend(m.EncodeAmendments(unknown)) // as a client learns from any answer
	}, 0)
	if !slices.Equal(leaving, own[:2]) || len(objections) == 0 || err != nil {
		t.Errorf("a stop of %v meets %q, %v", leaving, objections, err)
	}
}

func TestAStopIsJudgedByLinksAndAlarms(t *testing.T) {
	t.Parallel()
	m := federationtest.New(federationtest.Flat(1, 1, 1, 1, 1, 1)).Manifest
	town, own := &m.Offices[0], replicas(m, 0)
	keeper := replicas(m, town.Keepers[0])
	for want, c := range map[string]struct {
		at    []federation.ReplicaID
		fault func(*api.Status)
	}{
		"reaches 1 of its 2 peers": {own[1:], func(s *api.Status) { s.Peers = api.Reach{Reachable: 1, Total: 2} }},
		"/2 lacks links":           {own[2:], func(s *api.Status) { s.Holders.Total, s.Parent.Total = 9, 3 }},
		"without a relay":          {own[1:], func(s *api.Status) { s.Relays.Total = len(town.Relays) }},
		"could count on only 1":    {keeper[1:2], func(s *api.Status) { s.Alarm = "its copy takes no more" }},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			objections, err := AwaitStop(t.Context(), m, []federation.ReplicaID{own[0], keeper[0]}, func(_ context.Context, id federation.ReplicaID) (api.Status, error) {
				s := api.Status{UptimeS: 60, Ready: true}
				if slices.Contains(c.at, id) && time.Since(began) > 0 { // a first status has old news
					c.fault(&s)
				}
				return s, nil
			}, 0)
			if got := strings.Join(objections, "\n"); !strings.Contains(got, want) || err != nil {
				t.Errorf("want %q, got %q, %v", want, got, err)
			}
		})
	}
}
