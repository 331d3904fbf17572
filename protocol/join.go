package protocol

import (
	"time"

	"referendum/federation"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A Join asks for a place in the queue.
type Join struct {
	Credential sig.PublicKey
	Lanes      federation.Lanes
	Pad        sig.ExchangeKey
	// Salt is never published, so the request that a seal shows of a voter who was
	// not served cannot be played back to a door.
	Salt      [16]byte
	Signature sig.Signature

	// The office takes these two as hints, within limits of its own.
	Work   time.Duration // what the device needs to compute its commit
	Waited time.Duration // since the voter first tried to reach the office

	Ticket Ticket // zero, unless a door has given one
	// After is set if the voter has sent a vector and not heard what came of it. The
	// office tells that first, and queues the voter for what it has left.
	After *After
}

// After names a voter's place in an earlier run.
type After struct {
	Run   shuffle.RunID
	Place int
}

// Request returns the part of the join that its credential signs.
func (j *Join) Request(m *federation.Manifest) federation.Request {
	return federation.Request{Credential: j.Credential, Lanes: j.Lanes, Rest: sig.Hash(m.Hash, "join", j.Pad[:], j.Salt[:]), Signature: j.Signature}
}

// Sign makes j the join of a credential at an office.
func (j *Join) Sign(m *federation.Manifest, office int, credential *sig.PrivateKey) {
	j.Credential = credential.Public()
	request := j.Request(m)
	j.Signature = credential.Sign(request.Digest(m, office))
}

// Append appends the body of the frame.
func (j *Join) Append(b []byte) []byte {
	b = append(wire.AppendU32(append(b, j.Credential[:]...), int(j.Lanes)), j.Pad[:]...)
	b = append(append(b, j.Salt[:]...), j.Signature[:]...)
	b = j.Ticket.Append(wire.AppendDuration(wire.AppendDuration(b, j.Work), j.Waited))
	if b = wire.AppendBool(b, j.After != nil); j.After != nil {
		b = wire.AppendU16(append(b, j.After.Run[:]...), j.After.Place)
	}
	return b
}

// Frame encodes j.
func (j *Join) Frame() []byte { return j.Append(append(make([]byte, 0, 256), byte(KindJoin))) }

// ParseJoin decodes the body of a frame. It does not check the signature.
func ParseJoin(body []byte) (j Join, err error) {
	r := wire.NewReader(body)
	r.Fill(j.Credential[:])
	j.Lanes, j.Pad = federation.Lanes(r.U32()), shuffle.ReadKey(r)
	r.Fill(j.Salt[:])
	r.Fill(j.Signature[:])
	j.Work, j.Waited, j.Ticket = r.Duration(), r.Duration(), ReadTicket(r)
	if r.Bool() {
		j.After = new(After)
		r.Fill(j.After.Run[:])
		j.After.Place = r.U16()
	}
	return j, r.Done()
}

// A Ticket says when a door took a voter to have first asked, and for which lanes. Whoever
// asked by last call is served even after the closing time. The voter keeps it for a later
// visit, which has no other way to tell that time. It proves nothing.
type Ticket struct {
	Lanes federation.Lanes
	Asked int64 // in Unix milliseconds
}

// Append appends the body of the frame.
func (t Ticket) Append(b []byte) []byte {
	return wire.AppendU64(wire.AppendU32(b, int(t.Lanes)), uint64(t.Asked))
}

// Frame encodes t.
func (t Ticket) Frame() []byte { return t.Append([]byte{byte(KindTicket)}) }

// ReadTicket reads what Append wrote.
func ReadTicket(r *wire.Reader) Ticket {
	return Ticket{Lanes: federation.Lanes(r.U32()), Asked: int64(r.U64())}
}

// Queued tells voters that the leader still has them. It is for display only.
type Queued struct {
	Waiting int // voters in the queue
	Needed  int // the fewest with which a batch starts before last call
	// Gathering is the time of the next batch, if the office will not fill one soon.
	Gathering time.Time
}

// Frame encodes q.
func (q Queued) Frame() []byte {
	var gathering int64
	if !q.Gathering.IsZero() {
		gathering = q.Gathering.UnixMilli()
	}
	return wire.AppendU64(wire.AppendU32(wire.AppendU32([]byte{byte(KindQueued)}, q.Waiting), q.Needed), uint64(gathering))
}

// ParseQueued decodes the body of a frame.
func ParseQueued(body []byte) (q Queued, err error) {
	r := wire.NewReader(body)
	q.Waiting, q.Needed = r.U32(), r.U32()
	if gathering := int64(r.U64()); gathering != 0 {
		q.Gathering = time.UnixMilli(gathering).UTC()
	}
	return q, r.Done()
}

// A Vector is a member's answer to the list.
type Vector struct {
	// Next is a fresh pad key, with which the office can seat the voter again at
	// once if this run gives it nothing.
	Next sig.ExchangeKey
	Body []byte // as package shuffle defines it
}

// Frame encodes v.
func (v Vector) Frame() []byte {
	return append(append(append(make([]byte, 0, 33+len(v.Body)), byte(KindVector)), v.Next[:]...), v.Body...)
}

// ParseVector decodes the body of a frame.
func ParseVector(body []byte) (Vector, error) {
	r := wire.NewReader(body)
	v := Vector{shuffle.ReadKey(r), r.Rest()}
	return v, r.Done()
}
