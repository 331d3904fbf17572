package guestbook

import (
	"bytes"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
)

func waiter(lanes federation.Lanes) ballotbox.Waiter {
	return ballotbox.Waiter{Lanes: lanes, Request: federation.Request{Lanes: lanes}}
}

func TestADamagedRecordCostsNoOther(t *testing.T) {
	f := &file{seed: 1}
	whole := slices.Concat(f.encode(waiter(1)), f.encode(waiter(2)), f.encode(waiter(4)))
	for at := recordSize; at < 2*recordSize; at++ {
		damaged := slices.Clone(whole)
		damaged[at] ^= 1
		if got := f.parse(append(damaged, version)); !slices.Equal(got, []ballotbox.Waiter{waiter(1), waiter(4)}) {
			t.Errorf("with byte %d damaged, the file has %v", at, got)
		}
	}
	if got := (&file{seed: 2}).parse(whole); got != nil {
		t.Errorf("another vote reads %v", got)
	}
}

func FuzzFile(f *testing.F) {
	book := &file{}
	f.Add(book.encode(waiter(3)))
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, w := range book.parse(b) {
			if !bytes.Contains(b, book.encode(w)) {
				t.Errorf("%v is not in the file", w)
			}
		}
	})
}
