package extension

import (
	"bytes"
	"testing"

	"referendum/federation"
)

func FuzzDetach(f *testing.F) {
	f.Add(Clearance{}.Attach(nil))
	f.Add(Clearance{{Office: 2, Body: endedAnswer(subject{1, 0}), Signatures: make([]federation.ReplicaSignature, 2)}}.Attach([]byte("entry")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, entry, err := Detach(data); err == nil && !bytes.Equal(c.Attach(entry), data) {
			t.Errorf("%x came back as %x", data, c.Attach(entry))
		}
	})
}
