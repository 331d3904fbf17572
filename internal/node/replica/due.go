package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/api"
	"referendum/internal/timing"
)

// earlyAlarm is how long a replica reports that it was sent an entry too early.
const earlyAlarm = time.Minute

// An earliness is the last entry that came too early by the witnesses' clocks too.
type earliness struct {
	from  int
	until time.Duration // the end of the alarm
}

// tooEarly reports whether an append or a copy has an entry whose time has not come. A follower drops
// such a message, so the entry cannot be committed on its leader's word alone.
//
// The agreed time is of no use here, since a follower has it from its leader. It goes by its
// own clock, and if that may be slow, by the witnesses'. They have answered when the leader sends the entry again.
func (r *Replica) tooEarly(from int, entries []*pb.Entry) bool {
	after := func(now time.Time) bool {
		return slices.ContainsFunc(entries, func(e *pb.Entry) bool { return r.due(e.GetData()).Sub(now) > api.MaxSkew })
	}
	if r.due == nil || !after(r.host.Wall()) {
		return false
	}
	r.callWitnesses(timing.Heartbeat)
	w := r.witnessedOrigins()
	if w.reached.IsZero() {
		return true
	}
	if !after(w.reached.Add(r.host.Now())) {
		return false
	}
	if after(w.short.Add(r.host.Now())) {
		r.earlyEntry = earliness{from, r.host.Now() + earlyAlarm}
	}
	return true
}
