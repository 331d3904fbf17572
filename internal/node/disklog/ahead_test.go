package disklog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/internal/base/must"
)

func payloadsOf(next func() ([]byte, error)) (payloads []string, _ error) {
	for {
		payload, err := next()
		if payload == nil {
			return payloads, err
		}
		payloads = append(payloads, string(payload))
	}
}

func TestReadingAheadFindsWhatAScannerDoes(t *testing.T) {
	t.Parallel()
	const start = 7
	random, whole := rand.New(rand.NewPCG(1, 1)), make([]byte, start)
	for n := range 60 {
		rec := Record{Body: bytes.Repeat([]byte{byte(n)}, 1+random.IntN(1+n%5*20))}
		whole = append(rec.appendFrame(whole, int64(len(whole))), rec.Body...)
	}
	for round := range 3000 {
		file, blockSize := slices.Clone(whole), 1+random.Int64N(200)
		switch at := start + random.IntN(len(file)-start); round % 3 {
		case 1:
			file = file[:at]
		case 2:
			file[at] ^= 1 << random.IntN(8)
		}
		s := Scanner{in: bytes.NewReader(file[start:]), offset: start, end: int64(len(file))}
		want := must.Get(payloadsOf(func() ([]byte, error) { return s.Next(nil) }))
		if got, err := payloadsOf(newReadAhead(bytes.NewReader(file), start, s.end, blockSize).next); err != nil || !slices.Equal(got, want) {
			t.Fatalf("in round %d it finds %d records and the error %v, want %d", round, len(got), err, len(want))
		}
		if _, err := payloadsOf(newReadAhead(bytes.NewReader(file), start, int64(len(whole)), blockSize).next); (err != nil) != (len(file) < len(whole)) {
			t.Fatalf("with reads that fail from byte %d of %d on, the error is %v", len(file), len(whole), err)
		}
	}
}
