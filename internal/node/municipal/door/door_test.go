package door

import (
	"testing"

	"referendum/internal/node/host"
	"referendum/protocol"
)

var waiting = protocol.Frame(protocol.KindWaiting, nil)

// listed joins a voter, and sends them a list.
func (p *porch) listed() host.Conn {
	conn := p.join(0, false)
	p.Note(Note{Kind: Tell, Nonce: p.Outbox.Take(leader)[0].Nonce, Body: protocol.Frame(protocol.KindList, nil)})
	return conn
}

// say sends a frame, and returns the kind of the note that the leader gets, or 0.
func (p *porch) say(conn host.Conn, frame []byte) Kind {
	p.Frame(conn, frame)
	if notes := p.Outbox.Take(leader); len(notes) > 0 {
		return notes[0].Kind
	}
	return 0
}

func TestAVoterMaySayThatItWaitsOnlySoOften(t *testing.T) {
	p := newPorch()
	conn := p.listed()
	for i := range maxWaits {
		if kind := p.say(conn, waiting); kind != Answered {
			t.Fatalf("frame %d gave a note of kind %d", i, kind)
		}
	}
	kind := p.say(conn, waiting)
	refusal, err := protocol.CheckRefusal(fed.Manifest, 0, p.heard[conn][1:], nil)
	if kind != Left || err != nil || refusal.Code != protocol.Malformed || p.guests[conn] != nil {
		t.Errorf("one more gave a note of kind %d, and the voter heard %v, %v", kind, refusal, err)
	}
}

func TestWaitingIsPassedOnOnlyEmptyAndWhileAVectorIsDue(t *testing.T) {
	p := newPorch()
	conn := p.listed()
	p.Follow(leader, 2)
	for range 3 { // they crossed with the new hello
		if kind := p.say(conn, waiting); kind != 0 || p.guests[conn] == nil {
			t.Fatalf("a note of kind %d, or a hangup", kind)
		}
	}
	if kind := p.say(p.listed(), protocol.Frame(protocol.KindWaiting, []byte{0})); kind != Left {
		t.Errorf("one with a body gave a note of kind %d", kind)
	}
}

func TestTheDoorHangsUpAfterAVectorAndNeverSeesTheMemberLeave(t *testing.T) {
	p := newPorch()
	conn := p.listed()
	p.say(conn, waiting)
	if kind := p.say(conn, protocol.Frame(protocol.KindVector, []byte("vector"))); kind != Answered {
		t.Fatalf("the vector gave a note of kind %d", kind)
	}
	if p.Disconnected(conn) || p.Outbox.Take(leader) != nil {
		t.Error("the door still knew of the member")
	}
}
