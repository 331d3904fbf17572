package coordinator

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/queue"
	"referendum/protocol"
	"referendum/shuffle"
)

const (
	// keepAliveEvery leaves the network a margin within protocol.NamedKeepAlive.
	keepAliveEvery = 2 * time.Second
	keepAliveTick  = 250 * time.Millisecond
)

// A seat is a voter's connection, at one of the office's doors.
type seat struct {
	door  int
	nonce door.Nonce
}

// A voter is one join, from its admission to the end of its run.
type voter struct {
	seat
	index  int // on the roll
	join   shuffle.Join
	pass   protocol.Pass
	ticket queue.Ticket[*voter]
	asked  time.Time // when this visit first reached for the office

	roundTrip time.Duration
	redial    time.Duration // what a new connection takes: two round trips, or a browser's three
	usual     time.Duration // what an answer should take: the round trip and the work
	allowed   time.Duration // what it may take, before any slack for load
	keepAlive time.Duration // when the next one is due

	early   int           // how many more times the voter may be told to dial a relay
	dialled time.Duration // when it was told to dial the next run's, or its own run's; else zero

	run     *run // nil while waiting
	place   int
	due     time.Duration // back in the queue, once the run is void
	listed  bool          // was sent the list, and so may have saved a vector
	pending bool          // the run waits for this voter's answer
	waits   int           // times that it has said that its vector waits for the relay
	needs   time.Duration // for its next word, from the start of the step
	stuck   bool          // it has waited for the relay as long as it may
	next    *parked       // the voter's next join, if it came during a blame
}

// Note takes a note that a door sent in this term.
func (c *Coordinator) Note(from int, note door.Note) {
	s := seat{from, note.Nonce}
	v := c.seats[s]
	switch {
	case note.Kind == door.Joined:
		if arrival, err := door.ParseArrival(note.Body); err == nil && c.joins.add(s.nonce) {
			c.arrive(s, &arrival)
		}
	case note.Kind == door.Drained:
		if bytes.Equal(note.Body, c.lastCall.name()) {
			c.drained(from)
		}
	case v == nil:
	case note.Kind == door.Left:
		c.leave(v)
	case note.Kind == door.Answered && v.run != nil:
		v.run.answer(v, note.Body)
	}
}

// LinkDown gives up on what depends on a replica whose link has broken.
func (c *Coordinator) LinkDown(peer federation.ReplicaID) {
	if peer.Office == c.Signer.ID().Office {
		c.doorDown(peer.Replica)
	}
	for _, r := range slices.SortedFunc(maps.Values(c.runs), func(a, b *run) int { return bytes.Compare(a.id[:], b.id[:]) }) {
		if c.relays()[r.relay] == peer {
			r.loseRelay()
		}
	}
}

// doorDown gives up on a replica's voters. Should it be alive after all, it starts them over.
func (c *Coordinator) doorDown(replica int) {
	c.drained(replica)
	lost := slices.DeleteFunc(slices.Collect(maps.Values(c.seats)), func(v *voter) bool { return v.door != replica })
	slices.SortFunc(lost, func(a, b *voter) int { return a.index - b.index })
	for _, v := range lost {
		c.restart(v)
		c.leave(v)
	}
}

// leave deals with a voter whose connection is gone.
func (c *Coordinator) leave(v *voter) {
	delete(c.seats, v.seat)
	if v.run != nil {
		v.run.left(v)
		return
	}
	c.queue.Remove(&v.ticket)
	c.release(v)
}

// release frees a voter's credential for another join.
func (c *Coordinator) release(v *voter) {
	if c.present[v.index] == v {
		delete(c.present, v.index)
		delete(c.keys, v.join.Pad)
		delete(c.keys, v.join.Mail)
	}
}

func (c *Coordinator) tell(v *voter, frame []byte) {
	c.Outbox.Add(v.door, door.Note{Kind: door.Tell, Nonce: v.nonce, Body: frame})
}

// inform sends refusals that leave the connection open.
func (c *Coordinator) inform(v *voter, refusals ...protocol.Refusal) {
	for _, refusal := range refusals {
		c.tell(v, c.signed(v, refusal))
	}
}

// dismiss refuses a voter who is still connected.
func (c *Coordinator) dismiss(v *voter, refusals ...protocol.Refusal) {
	if c.seated(v) {
		c.refuse(v, refusals...)
		delete(c.seats, v.seat)
	}
}

// refuse sends one refusal or more, and hangs up.
func (c *Coordinator) refuse(v *voter, refusals ...protocol.Refusal) {
	last := len(refusals) - 1
	c.inform(v, refusals[:last]...)
	c.Outbox.Add(v.door, door.Note{Kind: door.Dismiss, Nonce: v.nonce, Body: c.signed(v, refusals[last])})
}

func (c *Coordinator) signed(v *voter, refusal protocol.Refusal) []byte {
	refusal.Subject = v.join.Credential
	return refusal.Frame(c.Signer)
}

// restart has the door ask a connected voter for a fresh join.
func (c *Coordinator) restart(v *voter) {
	if c.seated(v) {
		c.Outbox.Add(v.door, door.Note{Kind: door.Restart, Nonce: v.nonce})
		delete(c.seats, v.seat)
	}
}

func (c *Coordinator) seated(v *voter) bool { return c.seats[v.seat] == v }

// keepAlive tells the voters who have heard nothing lately that they still
// wait. It comes from the leader, not the door, so that silence also shows a
// voter that their join was lost between the two.
func (c *Coordinator) keepAlive() {
	now := c.Host.Now()
	var frame []byte
	for len(c.quiet) > 0 && c.quiet[0].keepAlive <= now {
		v := c.quiet[0]
		c.quiet[0], c.quiet = nil, c.quiet[1:]
		if !c.seated(v) {
			continue
		}
		if frame == nil {
			frame = protocol.Queued{Waiting: c.queue.Len(), Needed: c.queue.Needed()}.Frame()
		}
		c.tell(v, frame)
		c.watch(v)
	}
	if len(c.quiet) > 0 {
		c.wakeIn(max(c.quiet[0].keepAlive-now, keepAliveTick))
	}
}

func (c *Coordinator) watch(v *voter) {
	v.keepAlive = c.Host.Now() + keepAliveEvery
	c.quiet = append(c.quiet, v)
}

// recentNonces remembers the latest joins, so that a note which a link repeats
// is taken once. Nobody else can repeat one: a door takes one join for a nonce.
type recentNonces struct{ young, old map[door.Nonce]struct{} }

func (r *recentNonces) add(nonce door.Nonce) (fresh bool) {
	const generation = 1 << 14
	_, young := r.young[nonce]
	_, old := r.old[nonce]
	if young || old {
		return false
	}
	if r.young == nil || len(r.young) == generation {
		r.young, r.old = map[door.Nonce]struct{}{}, r.young
	}
	r.young[nonce] = struct{}{}
	return true
}
