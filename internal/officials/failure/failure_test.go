package failure

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

func TestOnlyAnOfficesOwnSignedExtensionHoldsUpItsDeclaration(t *testing.T) {
	spec := federationtest.Flat(30, 30)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now()}}
	f := federationtest.New(spec)
	n, d := publictest.Start(t, f), recordtest.Failed(f, 0, 0, "No word").Declaration
	extension := func(office int) *record.Order {
		return must.Get(record.NewExtension(f.Manifest, office, record.Extension{Closes: time.Now().Add(time.Hour), Reason: "Snow"}))
	}
	for name, shown := range map[string]*record.Order{
		"none": nil, "unsigned": extension(0), "a neighbour's": recordtest.Signed(f, extension(1)), "its own": recordtest.Signed(f, extension(0)),
	} {
		n.Offices[0].Change(func() { n.Offices[0].Extended = shown })
		if err := checkNotExtended(t.Context(), n.Client(), d, time.Minute); (err != nil) != (name == "its own") {
			t.Errorf("%s: %v", name, err)
		}
	}
	n.Offices[0].Change(func() { n.Offices[0].Extended = nil })
	n.Offices[1].Change(func() { n.Offices[1].Extended = recordtest.Signed(f, extension(0)) })
	if checkNotExtended(t.Context(), n.Client(), d, time.Minute) == nil {
		t.Error("an extension that a holder shows holds up nothing")
	}
	top := n.Offices[f.Manifest.Top]
	top.Change(func() { top.Referenda[0].Fillings[0] = record.Filling{Declaration: d} })
	n.Offices[0].Change(func() { n.Offices[0].Extended = recordtest.Signed(f, extension(0)) })
	if err := CheckDue(t.Context(), n.Client(), d, time.Minute); err != nil {
		t.Errorf("a failure that is on record was denied: %v", err)
	}
}

func TestATownsExtensionHoldsUpTheDeclarationOfItsProvince(t *testing.T) {
	f := federationtest.New(federationtest.Spec{
		Replicas: 3, Offices: []federationtest.Office{{ID: "A", Parent: "P", Voters: 30}, {ID: "P", Parent: "TOP"}, {ID: "TOP"}},
		Referenda: []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now()}},
	})
	n := publictest.Start(t, f)
	order := must.Get(record.NewExtension(f.Manifest, 0, record.Extension{Closes: time.Now().Add(time.Hour), Reason: "Snow"}))
	n.Offices[0].Change(func() { n.Offices[0].Extended = recordtest.Signed(f, order) })
	if checkNotExtended(t.Context(), n.Client(), recordtest.Failed(f, 0, 1, "No word").Declaration, time.Minute) == nil {
		t.Error("a province can be recorded as failed while its town is open")
	}
}

func TestAnExtensionIsHeardOnASlowLineWhateverTheTimeout(t *testing.T) {
	spec := federationtest.Flat(30, 30)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now()}}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	order := must.Get(record.NewExtension(f.Manifest, 0, record.Extension{Closes: time.Now().Add(time.Hour), Reason: "Snow"}))
	n.Offices[0].Change(func() { n.Offices[0].Extended = recordtest.Signed(f, order) })
	client := remote.NewClient(f.Manifest, remote.ClientConfig{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(500 * time.Millisecond)
		return n.Dial(ctx, network, address)
	}})
	defer client.Close()
	if err := CheckDue(t.Context(), client, recordtest.Failed(f, 0, 0, "No word").Declaration, 400*time.Millisecond); !strings.Contains(fmt.Sprint(err), "is open until") {
		t.Errorf("got %v", err)
	}
}

func TestNoAnswerDoesNotMeanNoExtension(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	client := remote.NewClient(f.Manifest, remote.ClientConfig{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }})
	defer client.Close()
	if CheckDue(t.Context(), client, recordtest.Failed(f, 0, 0, "No word").Declaration, time.Minute) == nil {
		t.Error("no office could be asked for an extension, and the declaration is called due")
	}
}

func TestATownInOvertimeIsNotDeclaredFailed(t *testing.T) {
	for name, c := range map[string]struct {
		phase   api.Phase
		late    time.Duration
		refused bool
	}{
		"in overtime": {api.Open, time.Second, true}, "counting": {api.Closed, time.Second, true}, "sealed and unheard": {api.Sealed, time.Second, true},
		"open after its hard stop": {api.Open, time.Hour, false}, "unable to count": {api.Closed, time.Hour, false},
	} {
		spec := federationtest.Flat(30, 30)
		spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-2 * time.Hour), Closes: time.Now().Add(-c.late)}}
		f := federationtest.New(spec)
		n := publictest.Start(t, f)
		town, parent := n.Offices[0], n.Offices[f.Manifest.Top]
		parent.Change(func() { clear(parent.Referenda[0].Fillings) })
		town.Change(func() { town.Standing = []api.ReferendumStatus{{ID: "rail", Phase: c.phase}} })
		err := CheckDue(t.Context(), n.Client(), recordtest.Failed(f, 0, 0, "No word").Declaration, time.Minute)
		if strings.Contains(fmt.Sprint(err), "has not failed") != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
