package protocol

import (
	"reflect"
	"testing"
	"time"

	"referendum/sig"
)

func FuzzBriefing(f *testing.F) {
	noon := time.UnixMilli(1_800_000_000_123).UTC()
	whole := Briefing{
		Manifest: sig.Digest{7}, Clock: noon, Leader: -1, OnRoll: true, Voted: 2, Open: 3,
		Closes: []time.Time{noon, noon.Add(time.Hour)}, Keys: []byte("keys"),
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
