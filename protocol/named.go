package protocol

import (
	"time"

	"referendum/shuffle"
	"referendum/wire"
)

// A Hello invites one join. It comes first, and again whenever the voter must
// start over with fresh keys before having sent a vector.
type Hello struct {
	Term  uint64
	Nonce [8]byte
}

// Frame encodes h.
func (h Hello) Frame() []byte {
	return append(wire.AppendU64([]byte{byte(KindHello)}, h.Term), h.Nonce[:]...)
}

// ParseHello decodes the body of a frame.
func ParseHello(body []byte) (h Hello, err error) {
	r := wire.NewReader(body)
	h.Term = r.U64()
	r.Fill(h.Nonce[:])
	return h, r.Done()
}

// A Join asks for a place in the queue. The office takes the two times as
// hints, within limits of its own.
type Join struct {
	Nonce  [8]byte       // of the Hello that this answers
	Work   time.Duration // what the device needs to compute one step of the shuffle
	Waited time.Duration // since the voter first tried to reach the office
	Body   []byte        // the signed join of package shuffle
	Pass   Pass
}

// Frame encodes j.
func (j Join) Frame() []byte {
	b := append(wire.AppendDuration(wire.AppendDuration(Frame(KindJoin, j.Nonce[:]), j.Work), j.Waited), j.Body...)
	return append(b, j.Pass[:]...)
}

// ParseJoin decodes the body of a frame.
func ParseJoin(body []byte) (j Join, err error) {
	r := wire.NewReader(body)
	r.Fill(j.Nonce[:])
	j.Work, j.Waited, j.Body = r.Duration(), r.Duration(), r.Take(shuffle.JoinSize)
	r.Fill(j.Pass[:])
	return j, r.Done()
}

// Queued tells a voter that they are still waiting. It is for display only.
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

// WaitingGap is the time from a voter's nth KindWaiting in a run to its next. It
// grows, so that a relay's overload does not become the office's.
func WaitingGap(n int) time.Duration { return 200 * time.Millisecond << min(max(n-2, 0), 2) }

// A Relay tells a waiting voter which relay to dial now, because a batch is about
// to start. It is a hint: the voter uses that connection only if the run id picks
// the same relay, and sends nothing on it until then.
type Relay struct {
	Index int // among the office's relays in the manifest
}

// EarlyLife is how long after its dial such a connection may still be used. A
// relay waits longer than that for the Watch.
const EarlyLife = 20 * time.Second

// Frame encodes r.
func (r Relay) Frame() []byte { return wire.AppendU8([]byte{byte(KindRelay)}, r.Index) }

// ParseRelay decodes the body of a frame.
func ParseRelay(body []byte) (Relay, error) {
	r := wire.NewReader(body)
	index := r.U8()
	return Relay{index}, r.Done()
}
