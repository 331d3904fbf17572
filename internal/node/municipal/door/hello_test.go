package door

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/protocol"
)

func TestAHelloInTheHandshakeHoldsOnlyInItsTermAndOnItsConnection(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	shown := protocol.Hello{Term: 1, Nonce: Nonce{7}}
	for name, c := range map[string]struct {
		before func(*porch)
		taken  bool
	}{
		"the same term":  {func(*porch) {}, true},
		"a later term":   {func(p *porch) { p.Follow(leader, 2) }, false},
		"no leader":      {func(p *porch) { p.Follow(replica.NoLeader, 1) }, false},
		"a nonce in use": {func(p *porch) { p.Connected(9, host.Opening{Hello: shown}) }, false},
	} {
		p := newPorch()
		c.before(p)
		p.wait(roundTrip)
		p.Connected(1, host.Opening{Hello: shown})
		p.answer(1, shown, 0, false)
		notes := p.Outbox.Take(leader)
		if c.taken {
			if len(notes) != 1 || must.Get(ParseArrival(notes[0].Body)).RoundTrip != roundTrip || p.heard[1] != nil {
				t.Errorf("%s: the leader got %v, and the voter %v", name, notes, p.heard[1])
			}
			continue
		}
		if p.Follow(leader, 2); len(notes) != 0 {
			t.Errorf("%s: the join was taken", name)
		}
		p.answer(1, must.Get(protocol.ParseHello(p.heard[1][1:])), 0, false)
		if notes := p.Outbox.Take(leader); len(notes) != 1 || notes[0].Kind != Joined {
			t.Errorf("%s: after a new hello the leader got %v", name, notes)
		}
	}
}

func TestASlowClockDoesNotDateAJoin(t *testing.T) {
	for behind, want := range map[time.Duration]time.Duration{time.Hour: time.Hour, -time.Second: 0} {
		p := newPorch()
		p.behind = behind
		p.join(0, false)
		if read := must.Get(ParseArrival(p.Outbox.Take(leader)[0].Body)).Read; read.Sub(p.Wall()) != want {
			t.Errorf("a door that is %v behind dates a join %v after its own time", behind, read.Sub(p.Wall()))
		}
	}
}

func TestADoubtfulRoundTripIsTimedOnceMore(t *testing.T) {
	for second, want := range map[time.Duration]time.Duration{time.Second: time.Second, 3 * time.Second: 2 * time.Second} {
		p := newPorch()
		p.Connected(1, host.Opening{})
		for _, roundTrip := range []time.Duration{2 * time.Second, second} {
			p.wait(roundTrip)
			p.answer(1, must.Get(protocol.ParseHello(p.heard[1][1:])), 0, false)
		}
		if notes := p.Outbox.Take(leader); len(notes) != 1 || must.Get(ParseArrival(notes[0].Body)).RoundTrip != want {
			t.Errorf("with a second round trip of %v the leader got %v", second, notes)
		}
	}
}
