package door

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/protocol"
)

// rush makes the door post n notes, and returns how many left at once.
func (p *porch) rush(n int) int {
	for range n {
		p.Note(Note{Kind: Tell, Stays: []Stay{1}}) // for nobody, so the leader is told that they left
	}
	return len(p.Outbox.Take(leader))
}

func TestOnlyABusyDoorHoldsNotesAndOnlySoMany(t *testing.T) {
	p := newPorch(t)
	for range 2 {
		if posted := p.rush(burst + maxHeld - 1); posted != burst {
			t.Fatalf("%d notes left at once, want %d", posted, burst)
		}
		if posted := p.rush(1); posted != maxHeld {
			t.Fatalf("%d notes left when the door was full, want %d", posted, maxHeld)
		}
		p.world.Run(time.Minute)
	}
	for i := range 2 * burst {
		if p.world.Run(timing.BusyGap); p.rush(1) != 1 {
			t.Fatalf("note %d of a steady stream was held", i)
		}
	}
}

func TestAForgedJoinIsRefusedAndThoseCheckedWithItGoOnInOrder(t *testing.T) {
	p, forged := newPorch(t), joinOf(1, both)
	forged.Salt[0]++
	p.rush(burst)
	p.Disconnected(p.come(joinOf(3, both)), host.Broken)
	p.come(joinOf(0, both))
	forger := p.come(forged)
	p.come(joinOf(2, both))
	p.expectNotes()
	p.world.Run(timing.Linger)
	p.expectRefusal(forger, protocol.Malformed)
	for i, note := range p.expectNotes(Left, Joined, Joined)[1:] {
		if voter := must.Get(ParseArrival(note.Body)).Voter; voter != 2*i {
			t.Errorf("join %d is of voter %d", i, voter)
		}
	}
}

func TestANewLeaderGetsNoNoteOfTheOldTerm(t *testing.T) {
	p := newPorch(t)
	p.rush(burst)
	conn := p.come(joinOf(0, both))
	p.Follow(leader, 2)
	p.world.Run(timing.Linger)
	p.expectNotes()
	p.expectFrames(conn, protocol.KindTicket, protocol.KindAgain)
}

func TestOnlyTheVeryJoinThatTheProcessHasCheckedIsNotCheckedAgain(t *testing.T) {
	p, vouched := newPorch(t), joinOf(0, both)
	vouched.Salt[0]++ // so it passes only if the door takes the process's word
	other := vouched
	other.Salt[1]++
	_, body := protocol.Split(vouched.Frame())
	p.Connected(1, host.Opening{Accepted: p.Now(), Genuine: string(body)})
	p.Frame(1, vouched.Frame())
	p.expectNotes(Joined)
	p.Connected(2, host.Opening{Accepted: p.Now(), Genuine: string(body)})
	p.Frame(2, other.Frame())
	p.expectRefusal(2, protocol.Malformed)
	p.expectNotes()
}
