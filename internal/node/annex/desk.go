package annex

import (
	"errors"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/sig"
	"referendum/wire"
)

// A Desk is where a replica answers its office's added doors.
type Desk struct {
	Host     host.Host
	Signer   *federation.Signer
	Bulletin func() Bulletin // without the keys
	Keys     func() ([]byte, error)
	Ballots  func(sig.PublicKey) (Ballots, error)

	// callers are the ranks of the last two processes that called as each door, the latest last.
	callers [federation.MaxServers][2]uint64
}

func (d *Desk) office() *federation.Office { return &d.Signer.Manifest().Offices[d.Signer.ID().Office] }

// Announce tells every added door of a change of leader, which they would otherwise hear of at their next call.
func (d *Desk) Announce() {
	if office := d.office(); len(office.Doors) > 0 {
		body := new(d.Bulletin()).encode()
		for door := range office.Doors {
			send(d.Host, d.Signer.ID(), len(office.Replicas)+door, body)
		}
	}
}

// Peer takes a message from an added door.
func (d *Desk) Peer(door int, body []byte) {
	switch r := wire.NewReader(body); r.U8() {
	case kindCall:
		bulletin := d.Bulletin()
		if r.U8() == 1 {
			bulletin.Keys, _ = d.Keys() // the door asks again until there are some
		}
		if rank := r.U64(); d.outranked(door, rank) {
			send(d.Host, d.Signer.ID(), door, wire.AppendU64([]byte{kindReplaced}, rank))
		}
		send(d.Host, d.Signer.ID(), door, bulletin.encode())
	case kindQuestion:
		if q := readQuestion(r); r.Done() == nil {
			send(d.Host, d.Signer.ID(), door, new(d.answer(q)).encode())
		}
	}
}

// outranked reports whether a process of a higher rank has called as a door between two calls of
// this one. Both are running then, and each breaks the other's links.
func (d *Desk) outranked(door int, rank uint64) bool {
	last := &d.callers[door]
	outranked := rank == last[0] && rank < last[1]
	if rank != last[1] {
		*last = [2]uint64{last[1], rank}
	}
	return outranked
}

func (d *Desk) answer(q question) answer {
	standings := make([]standing, len(q.credentials))
	for i, credential := range q.credentials {
		ballots, err := d.Ballots(credential)
		if err != nil && !errors.Is(err, api.ErrNotFound) {
			return answer{number: q.number}
		}
		standings[i] = standing{err == nil, ballots}
	}
	return answer{q.number, standings}
}
