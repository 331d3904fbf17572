package protocol

import (
	"reflect"
	"testing"
	"time"

	"referendum/federation"
	"referendum/sig"
)

func FuzzBriefing(f *testing.F) {
	noon := time.UnixMilli(1_800_000_000_123).UTC()
	whole := Briefing{
		Manifest: sig.Digest{7}, Clock: noon, Leader: -1, OnRoll: true, Voted: 2, Held: 1, Open: 3,
		Closes: []time.Time{noon, noon.Add(time.Hour)}, Keys: []byte("keys"), Outlook: Outlook{Withdrawn: 4, Cancelled: 8, BelowFloor: 16},
	}
	if got, err := ParseBriefing(whole.Frame()[1:]); err != nil || !reflect.DeepEqual(got, whole) {
		f.Errorf("%+v came out as %+v, %v", whole, got, err)
	}
	f.Add(whole.Frame()[1:])
	f.Add(Enquiry{sig.PublicKey{1}, true}.Frame()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if b, err := ParseBriefing(body); err == nil {
			if again, err := ParseBriefing(b.Frame()[1:]); err != nil || !reflect.DeepEqual(again, b) {
				t.Errorf("%+v came out as %+v, %v", b, again, err)
			}
		}
		if e, err := ParseEnquiry(body); err == nil && string(e.Frame()[1:]) != string(body) {
			t.Errorf("%x came out as %+v", body, e)
		}
	})
}

func TestKeyTripsAreThoseOfSlowStart(t *testing.T) {
	for _, c := range []struct{ questions, options, want int }{{1, 2, 0}, {20, 2, 0}, {27, 2, 1}, {6, 32, 1}, {9, 32, 2}, {32, 32, 3}} {
		m := &federation.Manifest{Version: federation.KeysVersion, Offices: make([]federation.Office, 1)}
		for i := range c.questions {
			m.Referenda = append(m.Referenda, federation.Referendum{Options: make([]string, c.options)})
			m.Offices[0].Referenda = append(m.Offices[0].Referenda, i)
		}
		if got := KeyTrips(m, 0); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
