package embargo

import (
	"bytes"
	"testing"

	"referendum/federation"
)

func FuzzMessage(f *testing.F) {
	f.Add(message{topic: topicClosed, referendum: 3}.encode())
	f.Add(message{topicAnswer, 1, 2, make([]federation.ReplicaSignature, 2)}.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if m, err := parse(body); err == nil && !bytes.Equal(m.encode(), body) {
			t.Errorf("%x was read as %+v", body, m)
		}
	})
}
