package protocol_test

import (
	"bytes"
	"testing"

	"referendum/protocol"
)

func FuzzParseCheck(f *testing.F) {
	f.Add(protocol.Check{}.Frame()[1:])
	f.Add(protocol.CheckedFrame(5)[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if c, err := protocol.ParseCheck(body); err == nil && !bytes.Equal(c.Frame()[1:], body) {
			t.Errorf("a check has two encodings: %x", body)
		}
		if cast, err := protocol.ParseChecked(body); err == nil && !bytes.Equal(protocol.CheckedFrame(cast)[1:], body) {
			t.Errorf("its end has two encodings: %x", body)
		}
	})
}
