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
	count func() (rung, answered int)
}

// ringBack says how many devices have answered so far. The leader repeats its note, and only a new one has any rung.
func (d *Door) ringBack(body []byte) {
	r := &d.ringing
	if name := append(wire.AppendU64(nil, d.term), body...); !bytes.Equal(name, r.name) {
		r.name, r.count = name, d.Host.RingBack()
	}
	rung, answered := r.count()
	d.Outbox.Add(d.leader, Note{Kind: Rung, Body: append([]byte{byte(rung), byte(answered)}, body...)})
}

// ParseRung decodes the body of a Rung.
func ParseRung(body []byte) (rung, answered int, asked []byte, ok bool) {
	r := wire.NewReader(body)
	rung, answered, asked = r.U8(), r.U8(), r.Rest()
	return rung, answered, asked, r.Done() == nil && answered <= rung && rung <= host.MaxFarewells
}
