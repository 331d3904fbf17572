package door

import (
	"bytes"

	"referendum/internal/node/host"
	"referendum/wire"
)

// This file rings the door's last voters back for a leader that doubts whether their network works. line/ringback.go says why.

// A ringing is the last that a leader has asked for.
type ringing struct {
	name  []byte // the leader's term, and the body of its note
	count func() host.Ring
}

// ringBack says how many devices have answered so far. The leader repeats its note, and only a new one has any rung.
func (d *Door) ringBack(body []byte) {
	r := &d.ringing
	if name := append(wire.AppendU64(nil, d.term), body...); !bytes.Equal(name, r.name) {
		r.name, r.count = name, d.Host.RingBack()
	}
	ring := r.count()
	d.Outbox.Add(d.leader, Note{Kind: Rung, Body: append([]byte{byte(ring.Silent), byte(ring.Answered)}, body...)})
}

// ParseRung decodes the body of a Rung.
func ParseRung(body []byte) (ring host.Ring, asked []byte, ok bool) {
	r := wire.NewReader(body)
	ring.Silent, ring.Answered, asked = r.U8(), r.U8(), r.Rest()
	return ring, asked, r.Done() == nil && ring.Silent+ring.Answered <= host.MaxFarewells
}
