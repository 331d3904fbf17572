package history

import (
	"slices"
	"testing"

	"referendum/internal/lab/rehearsal/scenario"
)

func TestWhoIsOwedAnAnswer(t *testing.T) {
	s := &scenario.Scenario{Offices: []scenario.Office{{Referenda: []int{0, 1}}}, Referenda: []scenario.Question{{}, {Opens: 9}}}
	joined := func(at float64) Event { return Event{At: at, What: Joined} }
	first := Event{What: Refused, Final: true, Referenda: []int{0}}
	for name, test := range map[string]struct {
		events []Event
		want   []int
	}{
		"never heard anything":          {[]Event{{What: Abandoned}}, []int{0, 1}},
		"left":                          {[]Event{joined(10), {What: Vanished}}, nil},
		"refused in all":                {[]Event{joined(10), {What: Refused, Final: true}}, nil},
		"refused for now":               {[]Event{joined(10), {What: Refused}}, []int{0, 1}},
		"refused in one":                {[]Event{joined(10), first}, []int{1}},
		"asked just before one opened":  {[]Event{joined(9.1), first}, nil},
		"still asking a second replica": {[]Event{joined(10), {What: Refused, Final: true}, {What: Abandoned}}, []int{0, 1}},
	} {
		v := Voter{RoundTripMS: 200, Choices: map[int]int{0: 0, 1: 0}, Events: test.events}
		if got := v.Unanswered(s); !slices.Equal(got, test.want) {
			t.Errorf("%s: %v, want %v", name, got, test.want)
		}
	}
}
