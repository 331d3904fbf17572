package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/sig"
)

// A seat is a voter's stay at one of the office's doors.
type seat struct {
	door int
	stay door.Stay
}

// A voter is one join, from its arrival until it is served or has to join again.
type voter struct {
	seat
	index   int // on the roll
	request federation.Request
	lanes   federation.Lanes // those that it still wants
	pad     sig.ExchangeKey  // for its next run
	asked   time.Time        // by its ticket
	since   time.Time        // from when it counts as waiting
	rerun   bool             // its last run came to nothing through no fault of its own
	doubts  *relay           // the one that called deposits of its run spoilt, if it was rerun for that

	roundTrip time.Duration
	work      time.Duration // of its commit, as it states
	extra     time.Duration // for each answer, if it was too slow before

	displaced *voter        // the join of the same credential whose place it took
	unseated  time.Duration // when the office ended its stay

	run     *run // nil unless it is in one
	place   int  // in that run, or in the one that it follows
	pending bool // the run waits for its answer
}

// Note takes a note that a door sent in this term.
func (s *Scheduler) Note(from int, note door.Note) {
	if note.Kind == door.Drained {
		s.drained(from, note.Body)
	}
	for _, stay := range note.Stays {
		at := seat{from, stay}
		switch v := s.seats[at]; {
		case v == nil && note.Kind == door.Joined:
			if a, err := door.ParseArrival(note.Body); err == nil && a.Voter < s.Roll.Len() {
				s.arrive(at, &a)
			}
		case v == nil:
		case note.Kind == door.Left:
			s.leave(v)
		case note.Kind == door.Answered && v.pending:
			v.run.answer(v, note.Body)
		}
	}
}

// LinkDown gives up on what depends on a replica whose link has broken.
func (s *Scheduler) LinkDown(peer federation.ReplicaID) {
	if i := slices.Index(s.office.Relays, peer); i >= 0 {
		s.loseRelay(i)
	}
	if peer.Office != s.Signer.ID().Office {
		return
	}
	s.drained(peer.Replica, s.hours.call())
	for _, v := range s.seatedVoters() {
		if v.door == peer.Replica {
			s.disturb()
			s.note(door.Restart, nil, v) // in case the door is alive after all
			s.leave(v)
		}
	}
}

// leave deals with a voter whose connection is gone.
func (s *Scheduler) leave(v *voter) {
	delete(s.seats, v.seat)
	if v.run != nil {
		v.run.stopAwaiting(v)
	} else if s.present[v.index] == v {
		s.line.remove(v)
		s.release(v)
	}
}

// release frees a voter's credential for another join.
func (s *Scheduler) release(v *voter) {
	if v.run, v.pending = nil, false; s.present[v.index] == v {
		delete(s.present, v.index)
	}
}

func (s *Scheduler) seated(v *voter) bool { return s.seats[v.seat] == v }

// seatedVoters returns all who are connected, in an order that a simulation can replay.
func (s *Scheduler) seatedVoters() []*voter {
	return slices.SortedFunc(maps.Values(s.seats), func(a, b *voter) int { return cmp.Or(a.door-b.door, cmp.Compare(a.stay, b.stay)) })
}

// note sends each door one note for those of the voters who are connected to it.
func (s *Scheduler) note(kind door.Kind, frame []byte, voters ...*voter) {
	var stays [federation.MaxReplicas][]door.Stay
	for _, v := range voters {
		if s.seated(v) {
			stays[v.door] = append(stays[v.door], v.stay)
		}
	}
	for to := range stays {
		if stays[to] != nil {
			s.Outbox.Add(to, door.Note{Kind: kind, Stays: stays[to], Body: frame})
		}
	}
}

// unseat ends some voters' stays, with door.Dismiss or door.Restart.
func (s *Scheduler) unseat(kind door.Kind, frame []byte, voters ...*voter) {
	s.note(kind, frame, voters...)
	for _, v := range voters {
		if s.seated(v) {
			delete(s.seats, v.seat)
			s.expectBack(v)
		}
	}
}

// inform sends refusals that leave the connection open.
func (s *Scheduler) inform(v *voter, refusals ...protocol.Refusal) {
	for _, refusal := range refusals {
		refusal.Subject = v.request.Credential
		s.note(door.Tell, refusal.Frame(s.Signer), v)
	}
}

// dismiss sends refusals and hangs up.
func (s *Scheduler) dismiss(v *voter, refusals ...protocol.Refusal) {
	s.inform(v, refusals...)
	s.unseat(door.Dismiss, nil, v)
}

// tellQueued tells every voter that the leader still has it. That shows a voter if
// its join was lost on the way, and the leader if a voter's leaving was.
func (s *Scheduler) tellQueued() {
	now := s.Host.Now()
	if len(s.seats) == 0 {
		s.queuedAt = now
		return
	}
	if now-s.queuedAt >= timing.QueuedEvery {
		s.queuedAt = now
		s.tellWait(s.seatedVoters()...)
	}
	s.wakeIn(s.queuedAt + timing.QueuedEvery - now)
}
