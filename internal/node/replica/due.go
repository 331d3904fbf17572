package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/api"
	"referendum/internal/timing"
)

// earlyAlarm is how long a replica reports that it was sent an entry too early.
const earlyAlarm = time.Minute

// An earliness is the last entry that came too early by the keepers' clocks too.
type earliness struct {
	from  int
	due   time.Time
	until time.Duration // the end of the alarm
}

// tooEarly reports whether an append or a copy has an entry whose time has not come. A follower drops
// such a message, so the entry cannot be committed on its leader's word alone.
//
// The agreed time is of no use here, since a follower has it from its leader. It goes by its
// own clock, and if that may be slow, by the keepers'. They have answered when the leader sends the entry again.
func (r *Replica) tooEarly(from int, entries []*pb.Entry) bool {
	if r.due == nil {
		return false
	}
	var due time.Time
	for _, e := range entries {
		due = later(due, r.due(e.GetData()))
	}
	return r.IsEarly(from, due)
}

// IsEarly reports whether a peer asks for something before the time at which it is due, and raises the alarm if that is sure.
func (r *Replica) IsEarly(from int, due time.Time) bool {
	after := func(now time.Time) bool { return due.Sub(now) > api.MaxSkew }
	if !after(r.host.Wall()) {
		return false
	}
	r.callKeepers(timing.Heartbeat)
	w := r.keptOrigins()
	if w.reached.IsZero() {
		return true
	}
	if !after(w.reached.Add(r.host.Now())) {
		return false
	}
	if after(w.short.Add(r.host.Now())) {
		r.earlyEntry.from, r.earlyEntry.due = from, due
	}
	return true
}

// judgeEarlyEntry goes only by answers that have just come, since older ones lag if this host's steady clock runs slow.
func (r *Replica) judgeEarlyEntry() {
	e := &r.earlyEntry
	if e.due.IsZero() {
		return
	}
	if w := r.keptWithin(clockSlip); !w.short.IsZero() {
		if e.due.Sub(w.short.Add(r.host.Now())) > api.MaxSkew {
			e.until = r.host.Now() + earlyAlarm
		}
		e.due = time.Time{}
	}
}
