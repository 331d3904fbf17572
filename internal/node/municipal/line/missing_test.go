package line

import (
	"slices"
	"testing"
	"time"
)

func TestWhatTheMissingShow(t *testing.T) {
	const now, ownDoor = time.Minute, 0
	some := func(n int, how ending, door, company int) []loss {
		return slices.Repeat([]loss{{ending: how, door: door, company: company}}, n)
	}
	for name, c := range map[string]struct {
		lost    []loss
		heard   int
		out     bool
		certain bool
	}{
		"the dropouts of a last batch":      {lost: some(6, hungUp, 0, 35)},
		"those whose phones go dark":        {lost: some(4, stopped, 0, 35)},
		"lone dropouts, while others lodge": {lost: some(3, hungUp, 0, 1), heard: 1},
		"one voter in a tunnel":             {lost: some(1, stopped, 0, 1)},
		"a proxy that fails":                {lost: some(5, hungUp, 0, 10), out: true},
		"a door that fails with its voters": {lost: some(9, unseen, 1, 9), out: true},
		"lodgers whose goodbyes are lost":   {lost: slices.Repeat([]loss{{ending: stopped, company: 3, served: true}}, 3), out: true},
		"one door's word":                   {lost: some(9, stopped, 1, 9), out: true},
		"and two phones that sleep":         {lost: append(some(9, stopped, 1, 11), some(2, stopped, 0, 11)...), out: true},
		"the word of two doors":             {lost: append(some(3, stopped, 1, 9), some(3, stopped, 2, 9)...), out: true, certain: true},
		"one network, at the leader's door": {lost: some(15, stopped, 0, 100), heard: 20, out: true, certain: true},
		"until enough others have come":     {lost: some(15, stopped, 0, 100), heard: 15 * outweighs},
	} {
		var m missing
		for index, lost := range c.lost {
			m.lose(index, lost, now, now)
		}
		for other := range c.heard {
			m.noteThrough(len(c.lost) + other)
			m.noteThrough(len(c.lost) + other)
		}
		if m.judge(ownDoor); m.out != c.out || m.certain != c.certain {
			t.Errorf("%s: an outage: %v, certain: %v", name, m.out, m.certain)
		}
	}
}

func TestAnOutageLastsOnlyUntilThoseWhoLackAnswersAreBack(t *testing.T) {
	var m missing
	for index := range 17 {
		m.lose(index, loss{ending: stopped, company: 17, served: index >= fewestMissed}, 0, 0)
	}
	for index := range fewestMissed {
		if m.judge(0); m.certain != (index < 2) || m.certain != m.out {
			t.Errorf("with %d back the outage is certain: %v", index, m.certain)
		}
		m.noteThrough(index)
	}
}
