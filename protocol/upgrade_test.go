package protocol

import (
	"bytes"
	"strings"
	"testing"
)

func FuzzOffer(f *testing.F) {
	for _, seed := range []string{"", "\xff\xfe", "referendum, frame.AQ", "frame.", "frame.A=", strings.Repeat("x", MaxFirstFrame), strings.Repeat("x", MaxFirstFrame+1)} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		got, err := ParseOffer(strings.Join(Offer(input), ", "))
		if fits := len(input) <= MaxFirstFrame; fits != (err == nil) || fits && !bytes.Equal(got, input) {
			t.Errorf("%x came out as %x, %v", input, got, err)
		}
		if got, _ := ParseOffer(string(input)); len(got) > MaxFirstFrame {
			t.Errorf("a header gave a frame of %d bytes", len(got))
		}
	})
}
