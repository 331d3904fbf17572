package embargo

import (
	"bytes"
	"testing"
)

func FuzzMessage(f *testing.F) {
	f.Add(message{3, 1_900_000_000_000}.encode())
	f.Add(message{bound: allClosed}.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if m, err := parse(body); err == nil && !bytes.Equal(m.encode(), body) {
			t.Errorf("%x was read as %+v", body, m)
		}
	})
}
