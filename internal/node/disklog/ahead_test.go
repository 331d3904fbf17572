package disklog

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestReadingAheadGivesTheFileInOrder(t *testing.T) {
	source, file := rand.NewChaCha8([32]byte{}), make([]byte, 5000)
	_, _ = source.Read(file) // it never fails
	for blockSize := 1; blockSize < 100; blockSize++ {
		r := newReadAhead(bytes.NewReader(file), 7, int64(len(file)), blockSize)
		for rest := file[7:]; len(rest) > 0; {
			n := 1 + rand.New(source).IntN(min(len(rest), 60))
			if got, err := r.take(n); err != nil || !bytes.Equal(got, rest[:n]) {
				t.Fatalf("in blocks of %d it gives other bytes %d before the end, with the error %v", blockSize, len(rest), err)
			}
			rest = rest[n:]
		}
		if _, err := r.take(1); err == nil {
			t.Fatal("it reads beyond the end")
		}
	}
	if _, err := newReadAhead(bytes.NewReader(file[:10]), 0, 20, 4).take(15); err == nil {
		t.Error("a read that fails gives no error")
	}
}
