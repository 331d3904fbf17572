package clerk

import (
	"crypto/rand"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/sig"
)

func TestNoResidentWithoutAWaiverSpoilsTheOthersRegistration(t *testing.T) {
	f, tray := federationtest.New(federationtest.Flat(30, 30)), Tray{Key: sig.NewKey([32]byte{1})}
	last := f.Credentials[0][29] // whose key comes after a paper key
	key, locked := last.LockedWaiver()
	must.Do(tray.unlock(Row{Key: key, Card: last.Card(), Waiver: "W" + string(must.Get(locked.MarshalText()))}))
	ofAnOldBook := f.Rolls[0].Key(0)
	cards := tray.registrations([]sig.PublicKey{ofAnOldBook, federation.NewPaperKey(rand.Reader), key})[0]
	order := must.Get(record.NewRegistration(f.Manifest, 0, record.Registration{Desk: tray.Key.Public(), Lanes: 1, Cards: cards}))
	must.Do(order.Sign(f.Manifest, &tray.Key))
	order.Waivers = tray.waiversOf(cards)
	if opened, err := record.OpenDispatched(f.Manifest, order.Dispatched()); err != nil || len(opened.Waivers) != 2 {
		t.Errorf("the office gets no waivers that it takes: %v", err)
	}
}
