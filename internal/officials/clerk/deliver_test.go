package clerk

import (
	"context"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
)

// An extensionRound is a federation whose question closed a minute ago by the manifest.
type extensionRound struct {
	*publictest.Network
	order *record.Order
	told  [][]int // by office, the offices of the announcements that it has had
}

func newExtensionRound(t *testing.T, addressee string) *extensionRound {
	spec := federationtest.Tree(30, 2, 3)
	closes := time.Now().Add(-time.Minute).Truncate(time.Second)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: closes.Add(-time.Hour), Closes: closes}}
	f := federationtest.New(spec)
	r := &extensionRound{Network: publictest.Start(t, f), told: make([][]int, len(f.Manifest.Offices))}
	r.order = recordtest.Signed(f, must.Get(record.NewExtension(f.Manifest, f.Office(addressee), record.Extension{Closes: closes.Add(time.Hour), Reason: "Snow"})))
	for i, o := range r.Offices {
		o.Change(func() {
			o.OnOrder = func(*record.Order) (bool, error) { return true, nil }
			o.OnNotify = func(n record.Announcement) (bool, error) {
				r.told[i] = append(r.told[i], n.Office)
				return true, nil
			}
		})
	}
	return r
}

func (r *extensionRound) deliver(t *testing.T) []Delivery {
	return Deliver(r.Client(), r.order, func() (context.Context, context.CancelFunc) { return context.WithTimeout(t.Context(), time.Minute) })
}

func (r *extensionRound) knows(office, of int) (knows bool) {
	r.Offices[office].Change(func() {
		knows = slices.ContainsFunc(r.told[office], func(town int) bool { return r.Manifest.Covers(of, town) })
	})
	return knows
}

func TestHoldersAndThoseAboveAreToldOfTheOfficesThatTookAnExtension(t *testing.T) {
	r := newExtensionRound(t, "O-0")
	m, closed := r.Manifest, r.Office("O-0-1")
	r.Offices[closed].Change(func() {
		r.Offices[closed].OnOrder = func(*record.Order) (bool, error) { return false, record.ErrCannotAmend }
	})
	deliveries := r.deliver(t)
	for _, d := range deliveries {
		took := d.Office != closed
		told := slices.DeleteFunc(m.Recorders(d.Office), func(holder int) bool { return !r.knows(holder, d.Office) })
		if (d.Err == nil) != took || d.Untold != nil || m.MostRecorders(d.Office, told) != took || r.knows(r.Office("O-0"), d.Office) != took {
			t.Errorf("%+v; the recorders %v were told", d, told)
		}
	}
	if len(deliveries) != 3 || !r.knows(m.Top, r.Office("O-0")) {
		t.Errorf("of %d offices, the top has heard of %v", len(deliveries), r.told[m.Top])
	}
}

// Those three and one recorder in the town's own hands could record a closing at the old time.
func TestAnExtensionThatThreeOfSixRecordersRefuseIsReported(t *testing.T) {
	r := newExtensionRound(t, "O-0-0")
	isAbove := func(office int) bool { return r.Manifest.Covers(office, r.order.Office) } // whose refusal is reported anyway
	for _, holder := range slices.DeleteFunc(r.Manifest.Recorders(r.order.Office), isAbove)[:3] {
		r.Offices[holder].Change(func() {
			r.Offices[holder].OnNotify = func(record.Announcement) (bool, error) { return false, record.ErrCannotAmend }
		})
	}
	if d := r.deliver(t)[0]; d.Err != nil || d.Untold == nil {
		t.Errorf("got %+v", d)
	}
}

func TestAnOfficeBeneathARecordedFailureIsNotExtended(t *testing.T) {
	r := newExtensionRound(t, "O-0-0")
	top := r.Offices[r.Manifest.Top]
	top.Change(func() { top.Referenda[0].Fillings[0] = recordtest.Failed(r.Federation, 0, r.Office("O-0"), "No word") })
	c := courier{client: r.Client(), glance: time.Minute}
	if err := c.checkSlot(r.Office("O-0"), 0); err == nil {
		t.Error("the failure was not seen")
	}
	if err := c.checkSlot(r.Office("O-1"), 0); err != nil {
		t.Error(err)
	}
}
