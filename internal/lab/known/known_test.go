package known

import (
	"os"
	"regexp"
	"testing"
)

func TestOnlyTheExpectedFailureIsExcused(t *testing.T) {
	for name, c := range map[string]struct {
		prints  string
		excused bool
	}{"expected": {"the total is short", true}, "another": {"no leader", false}, "passes": {}} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(ShowVariable) != "" {
				if c.prints != "" {
					t.Fatal(c.prints)
				}
				return
			}
			if err := failsWith(t, regexp.MustCompile("total is short")); (err == nil) != c.excused {
				t.Errorf("excused is to be %v, and the verdict is %v", c.excused, err)
			}
		})
	}
}
