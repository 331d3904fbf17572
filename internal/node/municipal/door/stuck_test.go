package door

import (
	"testing"
	"time"

	"referendum/internal/timing"
)

func TestOnlyACalmDoorEndsItsBeatsAndOnlyForAFew(t *testing.T) {
	for name, test := range map[string]struct {
		voters          int
		troubled, beats bool
	}{
		"one voter":                 {voters: 1},
		"a door that had trouble":   {voters: 1, troubled: true, beats: true},
		"many who are late at once": {voters: 30, beats: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPorch(t)
			p.trouble = Trouble{-time.Hour, -time.Hour}
			if test.troubled {
				p.troubled(p.Now()-timing.LongWait, p.Now())
			}
			var stays []Stay
			for voter := range test.voters {
				_, stay := p.stay(voter)
				stays = append(stays, stay...)
				p.world.Run(timing.Linger)
			}
			p.Note(Note{Kind: Restart, Stays: stays})
			first := p.guests[0]
			p.world.Run(first.rejoinBy - p.Now() + timing.Tick)
			if !test.beats && first.spoke < first.rejoinBy {
				t.Error("she got no last beat")
			}
			clear(p.heard)
			p.world.Run(timing.MostBeat)
			if beats := len(p.heard[first.conn]) > 0; beats != test.beats {
				t.Errorf("beats go on: %t", beats)
			}
		})
	}
}
