package record_test

import (
	"bytes"
	"math"
	"reflect"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
)

// signedBy returns a document's text with the signatures of so many officials.
func signedBy(f *federationtest.Federation, d *record.Document, officials int) []byte {
	for i := range officials {
		must.Do(d.Sign(f.Manifest, &f.Officials[d.Signers][i]))
	}
	return d.Encode()
}

func TestAnOrderToLeaveOutTakesTwoOfficialsUnderAnyManifestAndEntersNoLog(t *testing.T) {
	for version := 1; version <= federation.Version; version++ {
		spec := federationtest.Flat(1, 1, 1)
		spec.Version = version
		f := federationtest.New(spec)
		m, l := f.Manifest, record.LeaveOut{Keeper: 1, Until: time.Unix(2e9, 0).UTC(), Occasions: []uint64{math.MaxUint64, 0, 7}}
		for _, office := range []int{0, m.Top} {
			order := must.Get(record.NewLeaveOut(m, office, l))
			if _, err := record.OpenPosted(m, signedBy(f, &order.Document, 1)); err == nil {
				t.Error("one official is enough")
			}
			text := signedBy(f, &order.Document, 2)
			if got, err := record.OpenPosted(m, text); err != nil || !reflect.DeepEqual(*got.LeaveOut, l) || got.Office != office {
				t.Errorf("version %d: got %+v, %v", version, got, err)
			}
			if _, err := record.OpenDispatched(m, text); err == nil {
				t.Error("it passes for an order of a log")
			}
		}
	}
}

func TestAnOrderToLeaveOutHoldsForTwoDaysAtMost(t *testing.T) {
	l := record.LeaveOut{Until: time.Unix(2e9, 0)}
	for before, want := range map[time.Duration]bool{0: false, time.Second: true, 48 * time.Hour: true, 49 * time.Hour: false} {
		if l.HoldsAt(l.Until.Add(-before)) != want {
			t.Errorf("%v before its end it holds: %v", before, !want)
		}
	}
}

func FuzzLeaveOutAndDestruction(f *testing.F) {
	fed := federationtest.New(federationtest.Flat(1, 1, 1))
	m, at := fed.Manifest, time.Unix(2e9, 0)
	order := signedBy(fed, &must.Get(record.NewLeaveOut(m, 0, record.LeaveOut{Keeper: 1, Until: at, Occasions: []uint64{1, 2, 3}})).Document, 2)
	destruction := signedBy(fed, &record.NewDestruction(m, 0, at).Document, 2)
	f.Add(order)
	f.Add(destruction)
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := record.OpenPosted(m, text); (err == nil) != bytes.Equal(text, order) {
			t.Errorf("as an order: %v", err)
		}
		if d, err := record.ParseDestruction(m, text); (err == nil && d.Complete()) != bytes.Equal(text, destruction) {
			t.Errorf("as a record of destruction: %v", err)
		}
	})
}
