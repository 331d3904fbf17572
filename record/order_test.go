package record_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

// Office 0 of amended has voters at the places 0 to 29, and a reserve at 30 to 32.
var amended = federationtest.New(federationtest.Spec{Offices: []federationtest.Office{
	{ID: "A", Parent: "TOP", Voters: 30, Reserve: 3}, {ID: "B", Parent: "TOP", Voters: 30}, {ID: "TOP"},
}})

const none = -1

func cancel(place int, cause record.Cause, replacement int) *record.Order {
	c := record.Cancellation{Credential: amended.Rolls[0].Key(place), Cause: cause}
	if replacement != none {
		c.Replacement = amended.Rolls[0].Key(replacement)
	}
	return recordtest.Signed(amended, must.Get(record.NewCancellation(amended.Manifest, 0, c)))
}

func extend(office int, by time.Duration) *record.Order {
	e := record.Extension{Closes: federationtest.Closes.Add(by), Reason: "A court said so."}
	return recordtest.Signed(amended, must.Get(record.NewExtension(amended.Manifest, office, e)))
}

func TestARefusalDoesNotRepeatALongCause(t *testing.T) {
	_, err := record.NewCancellation(amended.Manifest, 0, record.Cancellation{Cause: record.Cause(bytes.Repeat([]byte("x"), 2500))})
	if err == nil || len(err.Error()) > 200 {
		t.Errorf("got %v", err)
	}
}

func TestAnOrderCannotBeChanged(t *testing.T) {
	for _, order := range []*record.Order{cancel(1, record.Lost, 30), cancel(1, record.Paper, none), extend(2, time.Hour)} {
		refusesEveryChange(t, order.Encode(), func(text []byte) error {
			_, err := record.OpenOrder(amended.Manifest, text)
			return err
		})
	}
}

func FuzzOpenDispatched(f *testing.F) {
	order := cancel(1, record.Paper, none)
	f.Add(order.Dispatched())
	order.Dispatch = record.Dispatch{Sender: [32]byte{7}, Open: 5}
	f.Add(order.Dispatched())
	f.Add(bytes.Replace(order.Dispatched(), []byte(" 5\n"), []byte(" 4294967301\n"), 1))
	f.Add(recordtest.NewDesk(amended, 0, 0).Registration(0, 1).Dispatched())
	f.Fuzz(func(t *testing.T, text []byte) {
		if opened, err := record.OpenDispatched(amended.Manifest, text); err == nil && !bytes.Equal(opened.Dispatched(), text) {
			t.Errorf("%q has a second spelling", text)
		}
	})
}

func TestOrdersNeverAddAVoter(t *testing.T) {
	a := record.NewEntitlements(amended.Manifest, 0, 0, amended.Rolls[0], nil)
	for i, step := range []struct {
		order *record.Order
		fits  bool
	}{
		{cancel(1, record.Lost, 30), true},
		{cancel(1, record.Lost, 31), false},  // cancelled already
		{cancel(2, record.Lost, 30), false},  // issued already
		{cancel(2, record.Lost, 3), false},   // not of the reserve
		{cancel(31, record.Lost, 32), false}, // never issued
		{cancel(30, record.Lost, 30), false},
		{cancel(30, record.Lost, 31), true},
		{cancel(2, record.Lost, 30), false}, // issued and cancelled
		{cancel(2, record.Died, none), true},
		{extend(1, time.Hour), false}, // to another office
		{extend(2, time.Hour), true},
		{extend(0, time.Hour), false},
		{extend(0, 2*time.Hour), true},
	} {
		if err := a.Check(step.order); err == nil {
			a.Apply(step.order)
			if !step.fits {
				t.Errorf("order %d was taken", i)
			}
		} else if step.fits || !errors.Is(err, record.ErrCannotAmend) {
			t.Errorf("order %d: %v", i, err)
		}
	}
	for place := range 33 {
		if want := place < 30 && place != 1 && place != 2 || place == 31; a.Entitled(place) != want {
			t.Errorf("place %d is entitled: %v", place, !want)
		}
	}
	if a.Electorate() != 29 {
		t.Errorf("%d are entitled", a.Electorate())
	}
	if closes := a.Closes(); !closes.Equal(federationtest.Closes.Add(2 * time.Hour)) {
		t.Errorf("closes at %v", closes)
	}
}

func TestAnExtensionIsLaterAndBounded(t *testing.T) {
	for _, by := range []time.Duration{-time.Hour, 0, record.MaxExtension + time.Second} {
		if _, err := record.NewExtension(amended.Manifest, 0, record.Extension{Closes: federationtest.Closes.Add(by), Reason: "Why not?"}); err == nil {
			t.Errorf("extended by %v", by)
		}
	}
}

func FuzzOpenNotice(f *testing.F) {
	fed := federationtest.New(federationtest.Flat(30, 30))
	order := recordtest.Signed(fed, must.Get(record.NewExtension(fed.Manifest, 0, record.Extension{Closes: federationtest.Closes.Add(time.Hour), Reason: "Snow"})))
	for office := range 4 {
		f.Add(record.Announcement{Office: office, Order: order}.Append(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if n, err := record.OpenAnnouncement(fed.Manifest, encoded); err == nil && (n.Office != 0 || n.Order.Hash() != order.Hash()) {
			t.Errorf("a notice of office %d was taken", n.Office)
		}
	})
}
