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

func TestNothingIsExcusedBesideTheExpectedFailure(t *testing.T) {
	for name, more := range map[string]func(*testing.T){
		"a panic":         func(*testing.T) { panic("no leader") },
		"another failure": func(t *testing.T) { t.Error("no leader") },
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(ShowVariable) != "" {
				t.Error("the total is short")
				more(t)
			} else if failsWith(t, regexp.MustCompile("total is short")) == nil {
				t.Error("it is excused")
			}
		})
	}
}
