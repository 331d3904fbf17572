package wire

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"
)

// recode reads one value of every type, and writes them out again.
func recode(data []byte) ([]byte, error) {
	r := NewReader(data)
	r.Version(1)
	b := AppendU16(AppendU8([]byte{1}, r.U8()), r.U16())
	b = AppendBool(AppendU64(AppendU32(b, r.U32()), r.U64()), r.Bool())
	b = AppendDuration(b, r.Duration())
	list := ReadList(r, 3, func(r *Reader) []byte { return r.Bytes(4) })
	return AppendList(b, list, AppendBytes), r.Done()
}

func sample(list ...[]byte) []byte {
	b := AppendBool(AppendU64(AppendU32(AppendU16([]byte{1, 200}, 60_000), 1<<30), 1<<63), true)
	return AppendList(AppendDuration(b, time.Second), list, AppendBytes)
}

func TestReaderRefusesWhatIsOutOfBounds(t *testing.T) {
	good := sample([]byte("abcd"), nil)
	if _, err := recode(good); err != nil {
		t.Fatal(err)
	}
	for name, data := range map[string][]byte{
		"cut short":       good[:len(good)-1],
		"bytes left over": append(bytes.Clone(good), 0),
		"another version": append([]byte{2}, good[1:]...),
		"too many items":  sample(nil, nil, nil, nil),
		"too long":        sample([]byte("abcde")),
	} {
		if _, err := recode(data); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestADurationIsWrittenAndReadWithinOneLimit(t *testing.T) {
	const limit = math.MaxInt32 * time.Millisecond
	for d, want := range map[time.Duration]time.Duration{-time.Second: 0, 1999 * time.Microsecond: time.Millisecond, limit: limit, 2 * limit: limit} {
		r := NewReader(AppendDuration(nil, d))
		if got := r.Duration(); got != want || r.Done() != nil {
			t.Errorf("%v became %v: %v", d, got, r.Done())
		}
	}
	r := NewReader([]byte{0x80, 0, 0, 0})
	if got := r.Duration(); got != 0 || !errors.Is(r.Done(), ErrMalformed) {
		t.Errorf("a millisecond over the limit gave %v: %v", got, r.Done())
	}
}

func FuzzOneEncoding(f *testing.F) {
	f.Add(sample([]byte("ab"), nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if again, err := recode(data); err == nil && !bytes.Equal(again, data) {
			t.Errorf("%x became %x", data, again)
		}
	})
}
