package door

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
)

const leader = 1

var fed = federationtest.New(federationtest.Flat(40))

// A porch is the host of one door.
type porch struct {
	host.Host
	*Door
	rand   *rand.ChaCha8
	now    time.Duration
	behind time.Duration // its clock, against the office's
	timers map[*func()]time.Duration
	heard  map[host.Conn][]byte // the last frame
	conns  host.Conn
}

func newPorch() *porch {
	p := &porch{rand: rand.NewChaCha8([32]byte{}), timers: map[*func()]time.Duration{}, heard: map[host.Conn][]byte{}}
	p.Door = New(Config{Host: p, Signer: fed.Signer(0, 0), Roll: fed.Rolls[0], Outbox: &Outbox{}, Clock: func() time.Time { return p.Wall().Add(p.behind) }})
	p.Follow(leader, 1)
	return p
}

func (p *porch) Now() time.Duration              { return p.now }
func (p *porch) Wall() time.Time                 { return time.Time{}.Add(p.now) }
func (p *porch) Rand() io.Reader                 { return p.rand }
func (p *porch) Reply(c host.Conn, frame []byte) { p.heard[c] = frame }
func (p *porch) Hangup(host.Conn)                {}

func (p *porch) After(d time.Duration, fn func()) func() {
	p.timers[&fn] = p.now + d
	return func() { delete(p.timers, &fn) }
}

func (p *porch) wait(d time.Duration) {
	p.now += d
	for fn, at := range p.timers {
		if at <= p.now {
			delete(p.timers, fn)
			(*fn)()
		}
	}
}

func (p *porch) join(voter int, forged bool) host.Conn {
	p.conns++
	p.Connected(p.conns, host.Opening{Accepted: p.now})
	p.answer(p.conns, must.Get(protocol.ParseHello(p.heard[p.conns][1:])), voter, forged)
	return p.conns
}

func (p *porch) answer(conn host.Conn, hello protocol.Hello, voter int, forged bool) {
	member := shuffle.NewMember(shuffle.MemberConfig{Manifest: fed.Manifest, Credential: fed.Credentials[0][voter].Key(), Rand: p.rand})
	body := must.Get(member.Join(hello.Term, hello.Nonce))
	if forged {
		body[len(body)-32] ^= 1
	}
	p.Frame(conn, protocol.Join{Nonce: hello.Nonce, Body: body}.Frame())
}

// rush makes the door post n notes, and returns how many left at once.
func (p *porch) rush(n int) int {
	for range n {
		p.Note(Note{Kind: Tell}) // for nobody, so the leader is told that they left
	}
	return len(p.Outbox.Take(leader))
}

func TestOnlyABusyDoorHoldsNotesAndOnlySoMany(t *testing.T) {
	p := newPorch()
	for range 2 {
		if posted := p.rush(burst + maxHeld - 1); posted != burst {
			t.Fatalf("%d notes left at once, want %d", posted, burst)
		}
		if posted := p.rush(1); posted != maxHeld {
			t.Fatalf("%d notes left when the door was full, want %d", posted, maxHeld)
		}
		p.wait(time.Minute)
	}
	for i := range 2 * burst {
		if p.wait(busyGap); p.rush(1) != 1 {
			t.Fatalf("note %d of a steady stream was held", i)
		}
	}
}

func TestAFalseJoinIsRefusedAndThoseCheckedWithItGoOnInOrder(t *testing.T) {
	p := newPorch()
	p.rush(burst)
	first, forger := p.join(0, false), p.join(0, true)
	p.Disconnected(first)
	p.join(1, false)
	if notes := p.Outbox.Take(leader); notes != nil {
		t.Fatalf("%d notes did not wait", len(notes))
	}
	p.wait(holdFor)
	var kinds []Kind
	for _, note := range p.Outbox.Take(leader) {
		if kinds = append(kinds, note.Kind); note.Kind == Joined {
			arrival := must.Get(ParseArrival(note.Body))
			if err := arrival.Join.Check(fed.Manifest, 0); err != nil || arrival.Connected != holdFor {
				t.Errorf("a join that connected %v ago: %v", arrival.Connected, err)
			}
		}
	}
	if !slices.Equal(kinds, []Kind{Joined, Left, Joined}) {
		t.Errorf("the leader got notes of kinds %v", kinds)
	}
	if refusal, err := protocol.CheckRefusal(fed.Manifest, 0, p.heard[forger][1:], nil); err != nil || refusal.Code != protocol.Malformed {
		t.Errorf("the forger heard %v, %v", refusal, err)
	}
}

func TestANewLeaderGetsNoNoteOfTheOldTerm(t *testing.T) {
	p := newPorch()
	p.rush(burst)
	p.join(0, false)
	p.Follow(leader, 2)
	p.wait(holdFor)
	if notes := p.Outbox.Take(leader); notes != nil {
		t.Errorf("the leader got %d notes", len(notes))
	}
}
