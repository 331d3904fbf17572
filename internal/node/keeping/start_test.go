package keeping

import (
	"testing"
)

func TestWhichStartNeedsAReading(t *testing.T) {
	for answers, want := range map[string]bool{"uss": false, "uus": true, "us.": true, "uusss": false, "uuuss": true} {
		if e := election(answers); StartNeedsReading(e.Replicas, e.Voters, e.Sure) != want {
			t.Errorf("%s: the need is %v", answers, !want)
		}
	}
}
