package door

import (
	"testing"
	"time"

	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
	"referendum/protocol"
)

// A gatheringBook has each join wait for others, and never keeps one.
type gatheringBook struct{ hurried int }

func (b *gatheringBook) Enter(ballotbox.Waiter, func()) time.Duration { return timing.BriskBeat }
func (b *gatheringBook) Hurry()                                       { b.hurried++ }

func TestAJoinWaitsForOthersOnlyWhileNothingWaitsForIt(t *testing.T) {
	for name, c := range map[string]struct {
		untilLastCall time.Duration
		then          func(*porch, host.Conn, []Stay)
		hurried       int
	}{
		"she waits":        {time.Minute, func(*porch, host.Conn, []Stay) {}, 0},
		"she is invited":   {time.Minute, func(p *porch, _ host.Conn, stays []Stay) { p.Note(Note{Tell, stays, invitation}) }, 1},
		"she leaves":       {time.Minute, func(p *porch, conn host.Conn, _ []Stay) { p.Disconnected(conn, host.Broken) }, 1},
		"last call is due": {timing.BriskBeat / 2, func(*porch, host.Conn, []Stay) {}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			p, book := newPorch(t), new(gatheringBook)
			p.Book = book
			p.closes = p.closes.Add(p.Wall().Add(c.untilLastCall).Sub(town.Manifest.Mixing.LastCallBefore(p.closes)))
			conn, stays := p.stay(0)
			if c.then(p, conn, stays); book.hurried != c.hurried {
				t.Errorf("the book was hurried %d times", book.hurried)
			}
		})
	}
}

func TestAnInvitationWaitsNoLongerBehindAJoinThatWasWaitingForOthers(t *testing.T) {
	p := newPorch(t)
	p.Book = new(gatheringBook)
	conn, stays := p.stay(0)
	p.world.Run(timing.Slack + time.Millisecond)
	p.Note(Note{Tell, stays, invitation})
	p.expectFrames(conn)
	p.world.Run(timing.Slack + time.Millisecond)
	p.expectFrames(conn, protocol.KindTicket, protocol.KindInvitation)
}
