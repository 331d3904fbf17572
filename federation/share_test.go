package federation_test

import (
	"testing"

	"referendum/federation"
)

func FuzzShare(f *testing.F) {
	for _, text := range []string{"at least 2/3", "more than half", "At least  33,33 %", "at least 100%", "more than 100%", "at least 0/5", "2/3"} {
		f.Add(text, uint32(99))
		f.Add(text, uint32(100))
	}
	f.Fuzz(func(t *testing.T, text string, whole uint32) {
		s, err := federation.ParseShare(text)
		if err != nil {
			return
		}
		meets := func(part uint64) bool {
			have, want := part*uint64(s.Denominator), uint64(whole)*uint64(s.Numerator)
			return have > want || have == want && !s.Exceed
		}
		least := s.Of(uint64(whole))
		if !meets(least) || least > 0 && meets(least-1) || whole > 0 && least > uint64(whole) {
			t.Errorf("%v of %d is not %d", s, whole, least)
		}
		if again, err := federation.ParseShare(s.String()); err != nil || again.Of(uint64(whole)) != least {
			t.Errorf("%v reads back as %v, %v", s, again, err)
		}
	})
}
