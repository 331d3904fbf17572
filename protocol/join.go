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
	Offer      shuffle.Offer
	// Salt is never published, so the request that a seal shows of a voter who was
	// not served cannot be played back to a door.
	Salt      [16]byte
	Signature sig.Signature

	// The office takes these two as hints, within limits of its own.
	Work   time.Duration // what the device needs to compute its answer
	Waited time.Duration // since the voter first tried to reach the office

	// Earlier is empty, or says for each of the lanes in turn how much longer than Waited the voter has been asking for it.
	// She has then added a question since. Only an office whose manifest has [federation.SteadyVersion] can read it.
	Earlier []time.Duration

	Ticket Ticket // zero, unless a door has given one
	// Unsure is set if the voter may have answered a run or lodged. The office first
	// sends the receipts of whatever counted, and then queues the voter for what it has left.
	Unsure bool
	// Wary is set if the voter wants a [Confirmation] while it waits.
	Wary bool
	// Page is set by a web page, which carries its vote on by itself after a reload. Shared is set if other
	// votes wait on that page too. Its browser opens their connections one after another.
	Page, Shared bool
	// Lodges is set by a voter who takes no seat in a run. Its offer is only a pad key.
	Lodges bool
	// Term is that of the last run that it answered, if it has not heard how that ended.
	// The leader of an earlier term cannot know either.
	Term uint64
}

// Request returns the part of the join that its credential signs.
func (j *Join) Request(m *federation.Manifest) federation.Request {
	return federation.Request{Credential: j.Credential, Lanes: j.Lanes, Rest: sig.Hash(m.Hash, "join", j.Offer.Append(nil), j.Salt[:]), Signature: j.Signature}
}

// Sign makes j the join of a credential at an office.
func (j *Join) Sign(m *federation.Manifest, office int, credential *sig.PrivateKey) {
	j.Credential = credential.Public()
	request := j.Request(m)
	j.Signature = credential.Sign(request.Digest(m, office))
}

// Append appends the body of the frame.
func (j *Join) Append(b []byte) []byte {
	b = j.Offer.Append(wire.AppendU32(append(b, j.Credential[:]...), int(j.Lanes)))
	b = append(append(b, j.Salt[:]...), j.Signature[:]...)
	b = j.Ticket.Append(wire.AppendDuration(wire.AppendDuration(b, j.Work), j.Waited))
	flags := 0
	if j.Unsure {
		flags |= flagUnsure
	}
	if j.Wary {
		flags |= flagWary
	}
	if j.Page {
		flags |= flagPage
	}
	if j.Shared {
		flags |= flagShared
	}
	if j.Lodges {
		flags |= flagLodges
	}
	b = wire.AppendU64(wire.AppendU8(b, flags), j.Term)
	for _, longer := range j.Earlier {
		b = wire.AppendDuration(b, longer)
	}
	return b
}

// EarlierIn returns what [Join.Earlier] says of one of the join's lanes.
func (j *Join) EarlierIn(lane int) time.Duration {
	if at := (j.Lanes & (federation.Lane(lane) - 1)).Len(); at < len(j.Earlier) {
		return j.Earlier[at]
	}
	return 0
}

const flagUnsure, flagWary, flagPage, flagShared, flagLodges = 1, 2, 4, 8, 16

// Frame encodes j.
func (j *Join) Frame() []byte { return j.Append(append(make([]byte, 0, 320), byte(KindJoin))) }

// ParseJoin decodes the body of a frame. It does not check the signature.
func ParseJoin(body []byte) (j Join, err error) {
	r := wire.NewReader(body)
	r.Fill(j.Credential[:])
	j.Lanes, j.Offer = federation.Lanes(r.U32()), shuffle.ReadOffer(r)
	r.Fill(j.Salt[:])
	r.Fill(j.Signature[:])
	j.Work, j.Waited, j.Ticket = r.Duration(), r.Duration(), ReadTicket(r)
	flags := r.U8()
	if flags > flagUnsure|flagWary|flagPage|flagShared|flagLodges {
		r.Fail("a join has the unknown flags %d", flags)
	}
	j.Page, j.Shared, j.Lodges = flags&flagPage != 0, flags&flagShared != 0, flags&flagLodges != 0
	j.Unsure, j.Wary, j.Term = flags&flagUnsure != 0, flags&flagWary != 0, r.U64()
	if r.Len() > 0 {
		for range j.Lanes.Len() {
			j.Earlier = append(j.Earlier, r.Duration())
		}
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

// Queued tells voters that the leader still has them. It proves nothing; a [Confirmation] does.
type Queued struct {
	Waiting int // voters in the queue
	Needed  int // the fewest with which a batch starts before last call
}

// Frame encodes q.
func (q Queued) Frame() []byte {
	return wire.AppendU32(wire.AppendU32([]byte{byte(KindQueued)}, q.Waiting), q.Needed)
}

// ParseQueued decodes the body of a frame.
func ParseQueued(body []byte) (q Queued, err error) {
	r := wire.NewReader(body)
	q.Waiting, q.Needed = r.U32(), r.U32()
	return q, r.Done()
}
