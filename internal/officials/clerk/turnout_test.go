package clerk

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

func TestThoseWhoWereNotServedAreFoundThroughTheirReplacements(t *testing.T) {
	f := federationtest.New(federationtest.Spec{Offices: []federationtest.Office{{ID: "A", Parent: "TOP", Voters: 5, Reserve: 1}, {ID: "TOP"}}})
	m, roll := f.Manifest, f.Rolls[0]
	var residents []Row
	for place := range roll.Electorate() {
		residents = append(residents, Row{Key: roll.Key(place)})
	}
	for counted, want := range map[bool][]Part{
		true:  {NotServed, OnPaper, Died, NotServed, NotVoted},
		false: {NotServed, OnPaper, Died, NotServed, NotServed},
	} {
		n, box := publictest.Start(t, f), record.NewBox(m, 0, 0)
		for place, c := range []record.Cancellation{{Cause: record.Lost, Replacement: roll.Key(5)}, {Cause: record.Paper}, {Cause: record.Died}} {
			c.Credential = roll.Key(place)
			box.Order(recordtest.Signed(f, must.Get(record.NewCancellation(m, 0, c))))
		}
		box.NotServed(recordtest.Request(f, 0, 3))
		box.NotServed(recordtest.Request(f, 0, 5))
		box.Close(federationtest.Closes, counted)
		n.SealLog(box.Seal())
		if got, _, err := SealedParts(t.Context(), n.Client(), 0, 0, residents); !slices.Equal(got, want) {
			t.Errorf("got %v and %v, want %v", got, err, want)
		}
	}
}

func TestAListIsRefusedIfTheOfficeDoesNotSayWhoIsOnIt(t *testing.T) {
	for _, c := range []struct {
		cause       record.Cause
		paper       []string
		on, refused []Part
	}{
		{record.Paper, nil, nil, []Part{OnPaper, NotVoted}}, // as 0.7.0 answers
		{record.Paper, []string{"rail"}, []Part{OnPaper}, nil},
		{record.Paper, []string{"park"}, []Part{NotVoted}, nil},
		{record.Died, nil, []Part{NotVoted, Died}, nil},
		{record.Other, nil, []Part{NotVoted, Other}, nil},
	} {
		key := sig.PublicKey{1}
		s := Standing{Credential: key, Paper: c.paper, Cancellations: []*record.Order{{Cancel: &record.Cancellation{Credential: key, Cause: c.cause}}}}
		for _, list := range []Part{Voted, OnPaper, NotVoted, Died, Other} {
			if on, err := s.part("rail").On(list); on != slices.Contains(c.on, list) || (err != nil) != slices.Contains(c.refused, list) {
				t.Errorf("%s for %v, on the list %s: %v, %v", c.cause, c.paper, list, on, err)
			}
		}
	}
}

func TestASealedListIsRefusedIfItCouldLackANewcomer(t *testing.T) {
	f := federationtest.New(federationtest.Spec{Offices: []federationtest.Office{{ID: "A", Parent: "TOP", Voters: 5, Reserve: 1}, {ID: "TOP"}}})
	n, box, newcomer := publictest.Start(t, f), record.NewBox(f.Manifest, 0, 0), Row{Key: f.Rolls[0].Key(5), Added: true}
	box.Order(recordtest.Signed(f, must.Get(record.NewAdmission(f.Manifest, 0, record.Admission{Credential: newcomer.Key}))))
	box.Close(federationtest.Closes, true)
	n.SealLog(box.Seal())
	for _, residents := range [][]Row{nil, {newcomer}} {
		if _, _, err := SealedParts(t.Context(), n.Client(), 0, 0, residents); (err == nil) != (residents != nil) {
			t.Errorf("with %d newcomers in the poll book: %v", len(residents), err)
		}
	}
}

func TestTheDeadAreNotListedAsNotServed(t *testing.T) {
	f := federationtest.New(federationtest.Spec{
		Offices:   []federationtest.Office{{ID: "A", Parent: "TOP", Voters: 5}, {ID: "TOP"}},
		Referenda: []federation.DraftReferendum{{ID: "rail", PaperCloses: federationtest.Closes.Add(time.Hour)}},
	})
	n, box := publictest.Start(t, f), record.NewBox(f.Manifest, 0, 0)
	box.NotServed(recordtest.Request(f, 0, 3))
	box.Close(federationtest.Closes, true)
	n.SealLog(box.Seal())
	died := recordtest.NewDesk(f, 0, 0).Cancellation(3, record.Cancellation{Cause: record.Died})
	n.Offices[0].Change(func() { n.Offices[0].Referenda[0].LateOrders = []*record.Order{died} })
	if got, _, err := SealedParts(t.Context(), n.Client(), 0, 0, []Row{{Key: f.Rolls[0].Key(3)}}); !slices.Equal(got, []Part{Died}) {
		t.Errorf("got %v, %v", got, err)
	}
}
