package protocol

import (
	"bytes"
	"strings"
	"testing"
)

func FuzzOffer(f *testing.F) {
	for _, seed := range []string{"", "\xff\xfe", "referendum, frame.AQ, heard", "frame., heard", "frame.A=, heard", strings.Repeat("x", MaxFirstFrame), strings.Repeat("x", MaxFirstFrame+1)} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		got, _, err := ParseOffer(strings.Join(Offer(input), ", "))
		if fits := len(input) <= MaxFirstFrame; fits != (err == nil) || fits && !bytes.Equal(got, input) {
			t.Errorf("%x came out as %x, %v", input, got, err)
		}
		if got, _, _ := ParseOffer(string(input)); len(got) > MaxFirstFrame {
			t.Errorf("a header gave a frame of %d bytes", len(got))
		}
	})
}

func TestAnOfferThatWasCutShortBringsNoFrame(t *testing.T) {
	offer := Offer([]byte("join"))
	for n := 1; n < len(offer); n++ {
		if first, chosen, err := ParseOffer(strings.Join(offer[:n], ", ")); first != nil || chosen != Subprotocol || err != nil {
			t.Errorf("%v gave %q, %q, %v", offer[:n], first, chosen, err)
		}
	}
}
