package door

import (
	"testing"

	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/wire"
)

func TestALeaderLearnsThatAVotersPacketsHaveStoppedInEveryState(t *testing.T) {
	const voter = 7
	for name, before := range map[string]func(*porch, []Stay){
		"told to join again":       func(p *porch, stays []Stay) { p.Note(Note{Kind: Restart, Stays: stays}) },
		"dismissed":                func(p *porch, stays []Stay) { p.Note(Note{Kind: Dismiss, Stays: stays}) },
		"sent to another door":     func(p *porch, _ []Stay) { p.world.Run(timing.Unheard + timing.Tick) },
		"at a door with no leader": func(p *porch, _ []Stay) { p.Follow(replica.NoLeader, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPorch(t)
			conn, stays := p.stay(voter)
			before(p, stays)
			p.Outbox.Take(leader)
			if p.Disconnected(conn, host.Unreachable); p.leader == replica.NoLeader {
				p.Follow(leader, 2)
			}
			if r := wire.NewReader(p.expectNotes(Lost)[0].Body); r.U32() != voter || !r.Bool() {
				t.Error("the note is not that her packets have stopped")
			}
		})
	}
}

func TestAStrangerWhosePacketsStopIsNoSign(t *testing.T) {
	p := newPorch(t)
	conn := p.connect()
	p.world.Run(timing.DialLimit + timing.Tick)
	p.expectRefusal(conn, protocol.TimedOut)
	p.Disconnected(conn, host.Unreachable)
	p.expectNotes()
}
