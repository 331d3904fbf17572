package door

import (
	"bytes"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/wire"
)

func (p *porch) expectTicket(conn host.Conn) protocol.Ticket {
	p.t.Helper()
	return protocol.ReadTicket(wire.NewReader(p.expectFrames(conn, protocol.KindTicket)[0][1:]))
}

// age returns how long ago a ticket says that its voter asked.
func (p *porch) age(t protocol.Ticket) time.Duration { return p.Wall().Sub(time.UnixMilli(t.Asked)) }

func TestTheVoterAndTheLeaderGetTheSameTicket(t *testing.T) {
	p := newPorch(t)
	conn := p.connect()
	p.world.Run(40 * time.Millisecond)
	join := joinOf(7, both)
	p.Frame(conn, join.Frame())
	ticket, a := p.expectTicket(conn), must.Get(ParseArrival(p.expectNotes(Joined)[0].Body))
	// The voter began to dial two and a half round trips before its join came.
	if a.Ticket != ticket || a.Voter != 7 || a.RoundTrip != 40*time.Millisecond || ticket.Lanes != both || p.age(ticket) != 100*time.Millisecond {
		t.Errorf("the voter has %+v, of %v ago, and the leader %+v", ticket, p.age(ticket), a)
	}
}

func TestTheWaitBeforeTheHandshakeCountsOnceAndIsNoRoundTrip(t *testing.T) {
	p, join := newPorch(t), joinOf(0, both)
	p.Connected(1, host.Opening{Accepted: p.Now(), Held: 3 * time.Second})
	p.Frame(1, join.Frame())
	if a := must.Get(ParseArrival(p.expectNotes(Joined)[0].Body)); p.age(a.Ticket) != 3*time.Second || a.RoundTrip != 0 {
		t.Errorf("the ticket is %v old, and the round trip %v", p.age(a.Ticket), a.RoundTrip)
	}
	p.Follow(leader, 2)
	join.Waited = 3 * time.Second
	p.Frame(1, join.Frame())
	if a := must.Get(ParseArrival(p.expectNotes(Joined)[0].Body)); p.age(a.Ticket) != 3*time.Second {
		t.Errorf("after a second join the ticket is %v old", p.age(a.Ticket))
	}
}

func TestADoorWithoutALeaderGivesATicketThatAnotherHonours(t *testing.T) {
	alone := porchOf(t, 0, 2)
	conn := alone.come(joinOf(0, both))
	ticket := alone.expectTicket(conn)
	alone.world.Run(timing.LeaderWait + timing.Tick)
	alone.expectRefusal(conn, protocol.Unavailable)
	alone.expectNotes()

	p, join := newPorch(t), joinOf(0, both)
	p.world.Run(time.Minute)
	if join.Ticket = ticket; p.arrival(join).Ticket != ticket {
		t.Error("the ticket was replaced")
	}
}

func TestADoorWhoseOfficeNeverAgreedOnTheTimeGoesByItsOwnClock(t *testing.T) {
	p := porchOf(t, 0, 0)
	p.Clock = func() time.Time { return time.Time{} }
	if age := p.age(p.expectTicket(p.come(joinOf(0, both)))); age != 0 {
		t.Errorf("the ticket is %v old", age)
	}
}

func TestOnlyAVotersOwnTicketIsHonoured(t *testing.T) {
	own := func(voter int, lanes federation.Lanes) protocol.Ticket {
		return newPorch(t).arrival(joinOf(voter, lanes)).Ticket
	}
	altered := func(change func(*protocol.Ticket)) protocol.Ticket {
		ticket := own(0, 1)
		change(&ticket)
		return ticket
	}
	elsewhere := func(ticket *protocol.Ticket) { ticket.Stamp = porchOf(t, 1, 0).stamp(joinOf(0, 1).Credential, *ticket) }
	for name, c := range map[string]struct {
		ticket   protocol.Ticket
		lanes    federation.Lanes
		honoured bool
	}{
		"its own":               {own(0, both), both, true},
		"for more lanes":        {own(0, both), 2, true},
		"for fewer lanes":       {own(0, 1), both, false},
		"with a lane added":     {altered(func(t *protocol.Ticket) { t.Lanes = both }), both, false},
		"dated back":            {altered(func(t *protocol.Ticket) { t.Asked-- }), 1, false},
		"with a forged stamp":   {altered(func(t *protocol.Ticket) { t.Stamp[15] ^= 1 }), 1, false},
		"another voter's":       {own(1, both), both, false},
		"from another's office": {altered(elsewhere), 1, false},
	} {
		p, join := newPorch(t), joinOf(0, c.lanes)
		p.world.Run(time.Hour)
		join.Ticket = c.ticket
		if got := p.arrival(join).Ticket; c.honoured && got != c.ticket || !c.honoured && (p.age(got) != 0 || got.Lanes != c.lanes) {
			t.Errorf("a ticket %s became %+v, of %v ago", name, got, p.age(got))
		}
	}
}

func TestAClaimOfWaitingCountsOnlySoFar(t *testing.T) {
	const proven = 5 * time.Minute
	lastCall := town.Manifest.Mixing.LastCall
	for name, c := range map[string]struct {
		waited, work time.Duration
		ticket       bool
		age, counts  time.Duration
	}{
		"a short wait is believed":              {waited: time.Second, age: time.Second, counts: time.Second},
		"work dates the ticket, and is no wait": {work: time.Second, age: time.Second},
		"a long wait is not believed":           {waited: time.Hour, age: lastCall, counts: timing.Grace},
		"nor is long work":                      {work: time.Hour, age: lastCall},
		"a ticket proves a wait":                {waited: time.Minute, ticket: true, age: proven, counts: time.Minute},
		"but none from before it":               {waited: time.Hour, ticket: true, age: proven, counts: proven},
		"and time away is no wait":              {ticket: true, age: proven},
	} {
		p, join := newPorch(t), joinOf(0, both)
		if c.ticket {
			join.Ticket = newPorch(t).arrival(join).Ticket
		}
		p.world.Run(proven)
		join.Waited, join.Work = c.waited, c.work
		if a := p.arrival(join); p.age(a.Ticket) != c.age || a.Waited != c.counts {
			t.Errorf("%s: the ticket is %v old and %v counts, want %v and %v", name, p.age(a.Ticket), a.Waited, c.age, c.counts)
		}
	}
}

func TestAVoterWhoseLeaderFallsWhileItsJoinIsHeldStillGetsItsTicket(t *testing.T) {
	p := newPorch(t)
	p.rush(burst)
	conn := p.come(joinOf(0, both))
	p.expectFrames(conn)
	p.Follow(replica.NoLeader, 2)
	p.expectTicket(conn)
	p.world.Run(timing.Linger)
	p.expectNotes()
}

func TestBeatsRepeatTheTicketAndSlowDown(t *testing.T) {
	p := newPorch(t)
	conn, _ := p.stay(0)
	ticket, last, beats := p.expectTicket(conn), p.Now(), 0
	for p.Now() < time.Minute {
		p.Note(Note{Kind: Tell}) // the leader is there, with nothing for this voter
		if p.world.Run(10 * time.Millisecond); p.Now()-last >= timing.Silence(last) {
			t.Fatalf("no frame has come from %v to %v", last, p.Now())
		}
		if len(p.heard[conn]) > 0 {
			if last, beats = p.Now(), beats+1; !bytes.Equal(p.expectFrames(conn, protocol.KindTicket)[0], ticket.Frame()) {
				t.Fatal("a beat has another ticket")
			}
		}
	}
	if most := int(time.Minute/timing.MostBeat) + 10; beats > most {
		t.Errorf("%d beats in a minute, want at most %d", beats, most)
	}
}

// A voter who was refused one lane joins again without it, and asks for both once more
// at a second replica or after a reload. The ticket must still be good for that.
func TestATicketThatIsDatedEarlierKeepsItsLanes(t *testing.T) {
	p, join := newPorch(t), joinOf(0, 2)
	join.Ticket, join.Waited = newPorch(t).arrival(joinOf(0, both)).Ticket, time.Second
	renewed := newPorch(t).arrival(join).Ticket
	p.world.Run(time.Hour)
	again := joinOf(0, both)
	again.Ticket = renewed
	if got := p.arrival(again).Ticket; renewed.Asked >= join.Ticket.Asked || got != renewed {
		t.Errorf("%+v became %+v, and an hour later %+v", join.Ticket, renewed, got)
	}
}
