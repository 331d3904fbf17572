package holder_test

import (
	"bytes"
	"testing"

	"referendum/internal/node/holder"
)

// What holders do is tested with whole offices, in package simulation.

func FuzzParseMessage(f *testing.F) {
	f.Add(holder.Message{Topic: holder.Record, Referendum: 7, Body: []byte("closing")}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := holder.ParseMessage(b); err == nil && !bytes.Equal(m.Encode(), b) {
			t.Error("a message has two encodings")
		}
	})
}
