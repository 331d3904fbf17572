package results_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/web/results"
	"referendum/record"
	"referendum/record/recordtest"
)

// A town is the replicas of an unsealed office, of which the first few may be paused.
type town struct {
	m      *federation.Manifest
	closes time.Time

	mu     sync.Mutex
	paused int
}

func (o *town) pause(replicas int) {
	o.mu.Lock()
	o.paused = replicas
	o.mu.Unlock()
	time.Sleep(10 * time.Second)
}

func (o *town) reach(ctx context.Context, replica int) error {
	o.mu.Lock()
	paused := replica < o.paused
	o.mu.Unlock()
	if paused {
		<-ctx.Done()
		return api.ErrUnreachable
	}
	return nil
}

func (o *town) Manifest() *federation.Manifest { return o.m }

func (o *town) Status(ctx context.Context, id federation.ReplicaID) (api.Status, error) {
	if err := o.reach(ctx, id.Replica); err != nil {
		return api.Status{}, err
	}
	return api.Status{Ready: true, Clock: time.Now(), Referenda: []api.ReferendumStatus{{ID: "rail", Phase: api.Open, Closes: o.closes}}}, nil
}

func (o *town) Seal(ctx context.Context, office, _ int) (*record.SignedSeal, error) {
	if o.m.Offices[office].Municipal() && o.reach(ctx, 2) != nil {
		return nil, api.ErrUnreachable
	}
	return nil, api.ErrNotSealed
}

func (o *town) Fillings(_ context.Context, office, _ int) ([]record.Filling, error) {
	return make([]record.Filling, len(o.m.Offices[office].Children)), nil
}

func (*town) Extensions(context.Context, *record.Seal) ([]record.Extension, error) {
	return nil, api.ErrNotSealed
}

func TestATownThatIsDownIsNotSaidToBeOpenOrClosed(t *testing.T) {
	for _, extended := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			o, spec := &town{closes: time.Now().Add(time.Hour)}, federationtest.Tree(100, 1)
			spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: o.closes}}
			if extended {
				spec.Referenda[0].Closes = time.Now().Add(-time.Minute)
			}
			o.m = federationtest.New(spec).Manifest
			reader := results.NewReader(o)
			at := func(office int) *results.Result { return must.Get(reader.Read(t.Context(), 0, office, results.Alone)) }
			o.pause(1)
			wantWords(t, at(1), "Voting is open")
			o.pause(2)
			wantWords(t, at(1), "cannot take votes just now", `"stopped": true`, "!Voting is open")
			o.pause(3)
			wantWords(t, at(1), "not known whether this office takes votes", "closes on", "!has closed")
			if extended {
				wantWords(t, at(1), "It was extended here")
				wantWords(t, at(0), "only where it was extended")
				reader = results.NewReader(o) // which has never heard of the extension
				wantWords(t, at(1), "may have been extended", "!Voting has closed")
				wantWords(t, at(0), "may have been extended", "!Voting has closed")
			}
			o.pause(0)
			wantWords(t, at(1), "Voting is open")
			time.Sleep(time.Hour) // so that nothing is watched any more
		})
	}
}

func TestTownsAreReadWhileTheirProvinceIsDown(t *testing.T) {
	n := closingIn(t, -time.Minute)
	n.StopOffice(n.Office("O-0"))
	wantStates(t, read(t, n, "O-0", results.Children), "O-0 unknown, O-0-0 sealed[30 20 0], O-0-1 not_sealed")
	wantWords(t, read(t, n, "TOP", results.Descendants), "rail,O-0-0,Office O-0-0,O-0,sealed,100,,yes,30,")

	province := n.Offices[n.Office("O-1")] // which answers, and has no majority to record a seal
	province.Change(func() { clear(province.Referenda[0].Fillings) })
	wantStates(t, read(t, n, "O-1", results.Children), "O-1 not_sealed, O-1-0 sealed[30 20 0], O-1-1 not_sealed")

	n = closingIn(t, -time.Minute)
	n.StopOffice(n.Office("O-0"))
	second := n.Offices[n.Office("O-0-1")]
	second.Change(func() { second.Referenda[0].Seal = recordtest.Sealed(n.Federation, 0, n.Office("O-0-1"), 1, 2, 0).Seal })
	wantWords(t, read(t, n, "O-0", results.Children), "Voting has closed", "!may have been extended")

	n = closingIn(t, time.Minute)
	n.StopOffice(n.Office("O-0"))
	wantStates(t, read(t, n, "O-0", results.Children), "O-0 unknown, O-0-0 not_sealed, O-0-1 not_sealed")
}

func TestALateSealIsNotCountedBecauseItsProvinceIsDown(t *testing.T) {
	n, whole := start(t, "O-0-0", ""), start(t, "", "")
	late := n.Offices[n.Office("O-0-0")]
	late.Change(func() { late.Referenda[0].Seal = whole.Offices[n.Office("O-0-0")].Referenda[0].Seal })
	n.StopOffice(n.Office("O-0"))
	wantStates(t, read(t, n, "O-0-0", results.Alone), "O-0-0 excluded[30 20 0]")
	top := read(t, n, "TOP", results.Descendants)
	if i := slices.IndexFunc(top.Beneath, func(a results.Area) bool { return strings.HasSuffix(a.ID, "0-0") }); top.Beneath[i].State != results.Excluded {
		t.Errorf("%+v", top.Beneath[i])
	}
}

// A farTown is sound, and its statuses take a while.
type farTown struct {
	*town
	takes time.Duration
}

func (o farTown) Status(ctx context.Context, id federation.ReplicaID) (api.Status, error) {
	select {
	case <-time.After(o.takes):
		return o.town.Status(ctx, id)
	case <-ctx.Done():
		return api.Status{}, api.ErrUnreachable
	}
}

func TestATownOnASlowLineIsNotSaidToBeStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, spec := &town{closes: time.Now().Add(2 * time.Hour)}, federationtest.Tree(100, 1)
		spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now().Add(time.Hour)}}
		o.m = federationtest.New(spec).Manifest
		far := farTown{o, 4500 * time.Millisecond}
		wantWords(t, must.Get(results.NewReader(far).Read(t.Context(), 0, 1, results.Alone)), "!cannot take votes")
		wantWords(t, must.Get(results.NewReader(far).Patient().Read(t.Context(), 0, 1, results.Alone)), "!cannot take votes", "It was extended here")
		time.Sleep(time.Hour) // so that nothing is watched any more
	})
}

func (o *town) Book(_ context.Context, office, referendum int, _ *record.Book) (*record.Book, error) {
	return record.NewBook(o.m, office, referendum), nil
}

func (*town) Notices(context.Context, int) map[int]results.Notices { return nil }

// A relayless town is sound, and reaches no relay.
type relayless struct{ *town }

func (o relayless) Status(ctx context.Context, id federation.ReplicaID) (api.Status, error) {
	status, err := o.town.Status(ctx, id)
	status.Relays.Total = 3
	return status, err
}

func TestATownWhoseVotersCanOnlyLodgeIsNotSaidToBeStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, spec := &town{closes: time.Now().Add(time.Hour)}, federationtest.Tree(100, 1)
		spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: o.closes}}
		o.m = federationtest.New(spec).Manifest
		reader := results.NewReader(relayless{o})
		for range 3 {
			wantWords(t, must.Get(reader.Read(t.Context(), 0, 1, results.Alone)), "Voting is open")
			time.Sleep(10 * time.Second)
		}
	})
}
