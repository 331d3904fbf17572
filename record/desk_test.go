package record_test

import (
	"bytes"
	"slices"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

var deskVote = federationtest.New(federationtest.Flat(record.MaxCards, 30))

func deskOrders() []*record.Order {
	desk := recordtest.NewDesk(deskVote, 0, 0)
	return []*record.Order{
		desk.Delegation(), desk.Revocation(), desk.Registration(0, 1), desk.Reinstatement(0, 1), desk.Admission(0, nil),
		desk.Listing(0, 0), desk.Listing(0, 1, record.NameOf([64]byte{1}), record.NameOf([64]byte{2})),
		desk.Admission(0, &record.Departure{From: 1, Credential: deskVote.Rolls[1].Key(0), Used: []int{0}}),
		desk.Cancellation(0, record.Cancellation{Cause: record.Moved, To: 1}), desk.Cancellation(0, record.Cancellation{Cause: record.Died, Reinstated: 2}),
	}
}

func TestEveryByteOfADesksOrdersIsSigned(t *testing.T) {
	t.Parallel()
	for _, order := range deskOrders() {
		text := order.Encode()
		must.Get(record.OpenOrder(deskVote.Manifest, text))
		for i := range text {
			text[i] ^= 1
			if _, err := record.OpenOrder(deskVote.Manifest, text); err == nil {
				t.Errorf("byte %d has been changed in\n%s", i, text)
			}
			text[i] ^= 1
			if _, err := record.OpenOrder(deskVote.Manifest, text[:i]); err == nil {
				t.Errorf("this is taken for a whole order:\n%s", text[:i])
			}
		}
	}
}

func TestADesksKeySignsOnlyRegistrationsAndOneReplicaNoDeparture(t *testing.T) {
	m, desk := deskVote.Manifest, recordtest.NewDesk(deskVote, 0, 0)
	for _, order := range deskOrders() {
		if err := order.Sign(m, &desk.Key); (err == nil) != (order.Register != nil) {
			t.Errorf("signing with the desk's key gives %v:\n%s", err, order.Encode())
		}
	}
	body := (&record.Departure{From: 1}).Body()
	if _, err := record.OpenDeparture(m, deskVote.Signer(1, 0).Statement(record.PurposeDeparture, body).Append(nil)); err == nil {
		t.Error("one replica's word is a departure")
	}
}

func TestTheLargestRegistrationFitsALog(t *testing.T) {
	var places []int
	for place := range record.MaxCards {
		places = append(places, place)
	}
	entry := must.Get(record.ParseEntry(record.OrderEntry(recordtest.NewDesk(deskVote, 0, 0).Registration(places...))))
	if order, err := record.OpenPosted(deskVote.Manifest, entry.Order); err != nil || len(order.Register.Cards) != record.MaxCards {
		t.Error(err)
	}
}

func FuzzDeskOrders(f *testing.F) {
	var sound [][]byte
	for _, order := range deskOrders() {
		sound = append(sound, order.Encode())
		f.Add(order.Encode())
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		order, err := record.OpenOrder(deskVote.Manifest, text)
		if err == nil && !slices.ContainsFunc(sound, func(s []byte) bool { return bytes.Equal(s, text) && bytes.Equal(s, order.Encode()) }) {
			t.Errorf("nobody signed\n%s", text)
		}
	})
}
