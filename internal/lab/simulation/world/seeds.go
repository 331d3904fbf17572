package world

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"

	"referendum/internal/lab/long"
)

// Seeds is a range of seeds, both ends included. It is a flag.Value.
type Seeds struct{ From, To uint64 }

func (s *Seeds) String() string { return fmt.Sprintf("%d-%d", s.From, s.To) }

// Set takes "FIRST-LAST", or one number.
func (s *Seeds) Set(text string) (err error) {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	if s.From, err = strconv.ParseUint(from, 10, 63); err == nil {
		s.To, err = strconv.ParseUint(to, 10, 63)
	}
	if err == nil && s.To < s.From {
		err = fmt.Errorf("the range %s is empty", text)
	}
	return err
}

// Each runs a parallel subtest for each seed, named after it.
func (s *Seeds) Each(t *testing.T, test func(t *testing.T, seed uint64)) {
	long.Wanted() // The default ranges depend on it, and go test's cache sees only what is read during a test.
	// A parallel subtest keeps its goroutine while it waits, so a long range
	// goes in blocks.
	const block = 1000
	for first := s.From; first <= s.To; first += block {
		t.Run("from "+strconv.FormatUint(first, 10), func(t *testing.T) {
			for seed := first; seed < first+block && seed <= s.To; seed++ {
				t.Run("seed "+strconv.FormatUint(seed, 10), func(t *testing.T) {
					t.Parallel()
					test(t, seed)
				})
			}
		})
	}
}

// Trace prints every fault, start, stop and log line from now on. It does not
// change what happens.
func (w *World) Trace(out io.Writer) {
	w.Logs = true
	w.Tap(func(e Event) {
		if e.Kind == Happened || e.Kind == Logged {
			fmt.Fprintf(out, "%12.6f %v %s\n", e.At.Seconds(), e.Machine, e.Body)
		}
	})
}
