package door

import (
	"bytes"
	"testing"
	"time"

	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

func FuzzNotes(f *testing.F) {
	f.Add(EncodeNotes(3, []Note{{Tell, Nonce{1}, []byte("frame")}, {Kind: Left}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if term, notes, err := ParseNotes(data); err == nil && !bytes.Equal(EncodeNotes(term, notes), data) {
			t.Errorf("%x has two encodings", data)
		}
	})
}

func FuzzArrival(f *testing.F) {
	join := shuffle.Join{Pad: sig.NewExchange([32]byte{1: 1}).Public, Mail: sig.NewExchange([32]byte{1: 2}).Public, Term: 4}
	want := Arrival{Voter: 7, RoundTrip: time.Millisecond, Work: 2, Connected: 3, Waited: time.Hour, Read: time.UnixMicro(5), Pass: protocol.Pass{15: 5}, Join: join}
	if got, err := ParseArrival(want.Encode()); err != nil || got != want {
		f.Fatalf("got %+v, %v", got, err)
	}
	f.Add(want.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if a, err := ParseArrival(data); err == nil && !bytes.Equal(a.Encode(), data) {
			t.Errorf("%x has two encodings", data)
		}
	})
}
