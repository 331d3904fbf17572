package replica

import (
	"math"

	"go.etcd.io/raft/v3"

	"referendum/internal/base/smallset"
	"referendum/internal/timing"
)

// Other programs, or the host of a virtual machine, can leave a leader too few cores for its voters. Its followers have less
// to do, and may have many idle. So a leader that turns voters away says how many cores it could have at most, and its peers
// answer with how many of theirs are idle. It hands over to one that has clearly more idle than it could have in all.
//
// A leader's own work counts as cores that it has. So the lead does not flee from its own load, and stays where all share one machine.

// Cores says how the cores that a replica may use have lately been spent. It is zero if that is not known.
type Cores struct {
	Idle, Used float64
	InTurns    float64 // the share of the time that its turns took, waits for a core included
}

const (
	// A leader whose turns take less of the time than busyTurns lacks something other than cores.
	busyTurns = 0.5
	// margin keeps the lead from moving between machines that are much alike.
	margin = 1.25
)

// coresToTell returns that number for a message's header, in tenths of a core. Zero asks and offers nothing.
func (r *Replica) coresToTell() int {
	tenths := func(cores float64) int { return int(min(math.Ceil(10*cores), math.MaxUint8)) }
	switch role, turnedAway := r.election.role, r.host.TurnedAway(); {
	case r.cores == nil:
	case role.state == raft.StateLeader && turnedAway != 0 && r.host.Now()-turnedAway < timing.Overloaded:
		if c := r.cores(); c.InTurns >= busyTurns {
			return tenths(margin * (c.Used + c.Idle))
		}
	case role.state == raft.StateFollower && role.leader != NoLeader && r.peers[role.leader].cores > 0:
		return tenths(r.cores().Idle)
	}
	return 0
}

// idlerPeer returns the peer to which a leader should hand over for want of cores, or NoLeader.
func (r *Replica) idlerPeer() int {
	now, own, best := r.host.Now(), 0, NoLeader
	if r.role().state == raft.StateLeader && now >= r.handover.staysUntil {
		own = r.coresToTell()
	}
	for i := range r.peers {
		switch p := &r.peers[i]; {
		case own == 0 || p.cores <= own:
			p.idlerSince = 0
		case p.idlerSince == 0:
			p.idlerSince = now
		case now-p.idlerSince >= timing.IdlerFor && r.couldSucceed(i, smallset.Set(0).With(needRoom, true)) &&
			(best == NoLeader || p.cores > r.peers[best].cores):
			best = i
		}
	}
	return best
}
