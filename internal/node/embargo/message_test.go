package embargo

import (
	"bytes"
	"testing"
)

func FuzzMessage(f *testing.F) {
	f.Add(message{topicHold, closing{3, 1_900_000_000_000}}.encode())
	f.Add(message{topic: topicRelease + 1}.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if m, err := parse(body); err == nil && (!bytes.Equal(m.encode(), body) || m.topic > topicRelease) {
			t.Errorf("%x was read as %+v", body, m)
		}
	})
}
