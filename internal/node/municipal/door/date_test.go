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

// age returns how long ago a ticket says that its voter asked, less the grace.
func (p *porch) age(t protocol.Ticket) time.Duration {
	return p.Wall().Sub(time.UnixMilli(t.Asked)) - timing.Linger
}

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

func TestADoorDatesNobodyUntilItKnowsTheOfficesTime(t *testing.T) {
	p, join := porchOf(t, 0, 0), joinOf(0, both)
	p.Clock, join.Ticket = func() time.Time { return time.Time{} }, protocol.Ticket{Lanes: both, Asked: p.Wall().Add(time.Hour).UnixMilli()}
	p.Follow(leader, 1)
	conn := p.come(join)
	if ticket, notes := p.expectTicket(conn), p.Outbox.Take(leader); ticket != join.Ticket || notes != nil {
		t.Fatalf("the voter got %+v, and the leader %v", ticket, notes)
	}
	p.Clock = p.Wall
	p.world.Run(timing.Tick)
	p.expectFrames(conn, protocol.KindAgain)
	join.Waited = time.Second
	p.Frame(conn, join.Frame())
	if a := must.Get(ParseArrival(p.expectNotes(Joined)[0].Body)); p.age(a.Ticket) != time.Second {
		t.Errorf("the ticket is %v old", p.age(a.Ticket))
	}
}

func TestATicketDatesOnlyItsOwnLanes(t *testing.T) {
	for name, c := range map[string]struct {
		had, wants federation.Lanes
		kept       bool
	}{"the same": {both, both, true}, "more lanes": {both, 2, true}, "fewer lanes": {1, both, false}} {
		p, join := newPorch(t), joinOf(0, c.wants)
		join.Ticket = newPorch(t).arrival(joinOf(0, c.had)).Ticket
		p.world.Run(time.Minute)
		a := p.arrival(join)
		if (a.Ticket == join.Ticket) != c.kept || p.age(protocol.Ticket{Asked: a.Began}) != 0 {
			t.Errorf("a ticket of %s became %+v, for a visit that began at %d", name, a.Ticket, a.Began)
		}
	}
}

func TestAVotersWordIsTakenForAnyWait(t *testing.T) {
	p, join := newPorch(t), joinOf(0, both)
	p.world.Run(time.Minute) // so that the wait began after the opening
	join.Waited, join.Work = time.Hour, time.Second
	if a := p.arrival(join); p.age(a.Ticket) != time.Hour+time.Second || a.Waited != time.Hour {
		t.Errorf("the ticket is %v old, and the wait %v", p.age(a.Ticket), a.Waited)
	}
}

func TestAJoinOnAnOpenConnectionHadNoHandshakesToWaitFor(t *testing.T) {
	p, join := newPorch(t), joinOf(0, both)
	p.Connected(1, host.Opening{Accepted: p.Now() - 200*time.Millisecond, Briefed: true})
	p.Frame(1, join.Frame())
	if age := p.age(p.expectTicket(1)); age != 200*time.Millisecond { // all of it may have been on the way here
		t.Errorf("the ticket is %v old", age)
	}
}

func TestAJoinThatSeemsLateForOneLaneOfTwoIsAskedForOnceMore(t *testing.T) {
	p := newPorch(t)
	p.world.Run(time.Minute)
	p.Closes = func(lane int) time.Time {
		return p.Wall().Add(town.Manifest.Mixing.LastCall - time.Second + time.Duration(lane)*time.Hour)
	}
	p.expectFrames(p.come(joinOf(0, both)), protocol.KindAgain)
}

func TestAVoterBothOfWhoseJoinsLoseAPacketIsNotDatedLate(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	const late = 2*roundTrip + timing.Resent
	p, join := newPorch(t), joinOf(0, both)
	p.closes = p.Wall().Add(town.Manifest.Mixing.LastCall - 10*time.Second)
	conn := p.connect()
	p.world.Run(late)
	p.Frame(conn, join.Frame())
	p.expectFrames(conn, protocol.KindAgain)
	p.world.Run(late)
	p.Frame(conn, join.Frame())
	if age := p.age(p.expectTicket(conn)); age < late-roundTrip/2 {
		t.Errorf("the second join was written %v ago, and is dated %v ago", late-roundTrip/2, age)
	}
}

// The first join may have lain in a queue since before last call.
func TestAJoinThatSeemsLateIsAskedForOnceMore(t *testing.T) {
	for _, waited := range []time.Duration{0, 3 * time.Second} {
		p, join := newPorch(t), joinOf(0, both)
		p.closes = p.Wall().Add(town.Manifest.Mixing.LastCall - time.Second)
		conn := p.come(join)
		p.expectFrames(conn, protocol.KindAgain)
		p.Note(Note{Kind: Drain})
		p.expectNotes(Dialling)
		join.Waited = waited
		p.Frame(conn, join.Frame())
		p.world.Run(timing.Soon)
		if a := must.Get(ParseArrival(p.expectNotes(Joined, Drained)[0].Body)); p.age(a.Ticket) != waited+timing.Soon {
			t.Errorf("after a wait of %v the ticket is %v old", waited, p.age(a.Ticket))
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
	conn, stays := p.stay(0)
	p.Note(Note{Kind: Echo, Body: wire.AppendU64(nil, uint64(stays[0]))})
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

func TestADeviceThatStallsIsNotDatedBackFromTheClosingTimeToLastCall(t *testing.T) {
	p, join := newPorch(t), joinOf(0, both)
	conn, began := p.connect(), p.Wall()
	p.serve(5 * time.Second)
	p.Frame(conn, join.Frame())
	if early := began.Sub(time.UnixMilli(p.expectTicket(conn).Asked)); early >= town.Manifest.Mixing.LastCall/2 {
		t.Errorf("it is dated %v early", early)
	}
}

// She has tried both questions before their opening, and comes back in time for one.
func TestATicketFromBeforeTheOpeningNeverComesToCountInALaneThatWasNotAskedForAgain(t *testing.T) {
	p, join := newPorch(t), joinOf(0, 1)
	join.Ticket = protocol.Ticket{Lanes: both, Asked: p.opens(0) - 1}
	if ticket := p.arrival(join).Ticket; !p.counts(ticket, 0) || p.counts(ticket, 1) {
		t.Errorf("her ticket is %+v, and the lanes opened at %d", ticket, p.opens(0))
	}
}

func TestAVoterWhoAddsAQuestionAfterLastCallIsPunctualInJustTheEarlierOne(t *testing.T) {
	p := newPorch(t)
	p.closes = p.Wall().Add(town.Manifest.Mixing.LastCall - time.Minute)
	for name, a := range map[string]*Arrival{
		"by her ticket": {Join: protocol.Join{Lanes: both}, shown: protocol.Ticket{Lanes: 2, Asked: p.lastCall(1)}},
		"by her word":   {Join: protocol.Join{Lanes: both, Earlier: []time.Duration{0, time.Minute}}},
	} {
		if a.Began = p.Wall().UnixMilli(); p.punctual(a) != 2 {
			t.Errorf("%s she is punctual in the lanes %b", name, p.punctual(a))
		}
	}
}
