package replica

import (
	"cmp"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/timing"
)

// The limits of an election suit links that take well under a second. Over slower ones no term would last
// until its first entry counts. So those limits stretch while every message of a peer has long been slow.
// The late messages after a pause come all at once, and stretch nothing.
const (
	slowTrip    = timing.Heartbeat
	slowFor     = 2 * timing.LeaderSilence
	longestTrip = 10 * time.Second
)

// A trip is the row of slow round trips that a peer's last messages have shown.
type trip struct {
	from, to, longest time.Duration
	last              time.Duration // whether slow or not
}

// take notes a message that echoes this host's steady clock, or 0 if it does not.
func (t *trip) take(now, echo time.Duration) {
	if echo == 0 || now-echo < slowTrip {
		*t = trip{last: now - cmp.Or(echo, now)}
		return
	}
	if t.longest == 0 {
		t.from = now
	}
	t.last, t.to, t.longest = now-echo, now, max(t.longest, min(now-echo, longestTrip))
}

// allowance returns how long an answer may take, or 0 if the link is not slow.
func (t trip) allowance() time.Duration {
	if t.to-t.from < slowFor {
		return 0
	}
	return t.longest
}

func (r *Replica) longestAllowance() (longest time.Duration) {
	for i := range r.peers {
		if allowed := r.peers[i].trip.allowance(); r.heardWithin(i, 2*allowed) {
			longest = max(longest, allowed)
		}
	}
	return longest
}

// allowForSlowFollowers keeps a leader's Raft from stepping down while their answers may still be on the way.
func (r *Replica) allowForSlowFollowers() {
	for i := range r.peers {
		if allowed := r.peers[i].trip.allowance(); allowed > 0 && r.heardWithin(i, allowed) {
			must(r.node.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(raftID(i)), To: new(raftID(r.id.Replica)), Term: new(r.role().term)}))
		}
	}
}
