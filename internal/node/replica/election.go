package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	heartbeat   = 500 * time.Millisecond
	silence     = 3 * heartbeat // of a leader, before a follower gives it up
	quorumBeats = 5             // a leader that hears no majority for this long steps down

	// Heartbeats are nearly all that an idle replica spends, so they become as rare
	// as still lets one be lost. A shorter stall then unseats the leader, which is why
	// they wait for longer than an office with voters takes between two batches.
	idleBeat  = 700 * time.Millisecond
	idleAfter = 15 * time.Second

	// A timer this late means that this process was held up. The leader's
	// messages may then be waiting unread, and get this long again to come in.
	stall = 200 * time.Millisecond

	stagger      = 20 * time.Millisecond  // between the followers' first campaigns
	canvassRetry = 20 * time.Millisecond  // doubled for each campaign without a leader
	voteWait     = 250 * time.Millisecond // at least, for a vote to be synced twice
	politeTries  = 5                      // campaigns in which the lower number goes first
)

// election decides when to campaign. Raft's own timer draws from crypto/rand
// and needs every replica to tick, so only a leader ticks here. A follower
// refuses to help a rival until it has given up its leader itself, so one
// replica's bad link or clock unseats nobody.
type election struct {
	role      role          // as of the last Ready
	heardAt   time.Duration // from the leader
	excused   bool          // this silence has been put down to a stall once
	tries     int           // campaigns since there was a leader
	canvass   *pb.Message   // the last request for a pre-vote that came while there was a leader
	beatEarly bool          // the leader has sent an extra heartbeat since its last
	last      position      // of the leader's log at its last heartbeat
	grewAt    time.Duration // the first heartbeat that found it there
}

type role struct {
	state  raft.StateType
	leader int
	term   uint64
}

func (r *Replica) role() role {
	s := r.node.BasicStatus()
	return role{state: s.RaftState, leader: replicaOf(s.Lead), term: s.GetTerm()}
}

// awaitFirstLeader gives replica 0 a head start, since voters try it first.
func (r *Replica) awaitFirstLeader() {
	r.election.role = r.role()
	r.setAlarm(time.Duration(r.id.Replica)*heartbeat, r.wake)
}

// noteRole sets the alarm that suits a new role.
func (r *Replica) noteRole() {
	e := &r.election
	was, now := e.role, r.role()
	e.role = now
	switch {
	case now == was:
	case now.leader != NoLeader:
		r.host.Log().Info("the office has a leader", "leader", now.leader, "term", now.term)
		e.tries = 0
		r.setAlarm(heartbeat, r.wake)
	case now.term != was.term || was.state == raft.StateLeader:
		r.setAlarm(r.jitter(voteWait+backOff(2*canvassRetry, e.tries, 5)), r.wake)
	}
}

func (r *Replica) wake() {
	e := &r.election
	switch now := r.role(); {
	case now.state == raft.StateLeader:
		e.beatEarly = false
		r.Clock() // so that the heartbeat passes on a fresh one
		r.node.Tick()
		r.remindWitnesses()
		r.setAlarm(r.nextBeat(), r.wake)
	case now.leader != NoLeader:
		r.watchLeader(now.leader)
	default:
		if r.applied >= r.readyAt && !r.aside() { // one with a backlog or a stuck disk would keep the office waiting
			must(r.node.Campaign())
		}
		r.askWitnesses()
		r.setAlarm(r.jitter(backOff(canvassRetry, e.tries, 5)), r.wake)
		e.tries++
	}
}

func (r *Replica) nextBeat() time.Duration {
	e, now := &r.election, r.host.Now()
	if last := r.log.history.last(); last != e.last {
		e.last, e.grewAt = last, now
	}
	if now-e.grewAt >= idleAfter {
		return idleBeat
	}
	return heartbeat
}

func (r *Replica) watchLeader(leader int) {
	e, now := &r.election, r.host.Now()
	switch left := e.heardAt + silence - now; {
	case left > 0:
		r.setAlarm(left, r.wake)
	case now-r.alarm.due > stall && !e.excused:
		e.excused = true
		r.setAlarm(stall, r.wake)
	default:
		r.giveUpLeader(leader)
	}
}

func (r *Replica) giveUpLeader(leader int) {
	must(r.node.ForgetLeader())
	// Whoever noticed first need not ask again.
	if m := r.election.canvass; m != nil {
		r.election.canvass = nil
		must(r.node.Step(m))
	}
	rank := r.id.Replica
	if rank > leader {
		rank--
	}
	r.setAlarm(time.Duration(rank)*stagger, r.wake)
}

// LinkDown says that the link to a peer broke or was refused. If that peer was
// the leader, an election starts at once.
func (r *Replica) LinkDown(replica int) {
	if r.isPeer(replica) {
		r.peers[replica].heard = false
		r.guard(func() { r.lostTouch(replica) })
	}
}

func (r *Replica) lostTouch(replica int) {
	if r.node == nil {
		return
	}
	r.node.ReportUnreachable(raftID(replica))
	if r.role().leader == replica {
		r.giveUpLeader(replica)
	}
}

// noteMessage looks at a peer's message before Raft does, and reports whether
// Raft is to see it.
func (r *Replica) noteMessage(from int, m *pb.Message) bool {
	if len(r.log.waiting) >= maxWaiting && m.GetType() != pb.MsgHeartbeat && m.GetType() != pb.MsgHeartbeatResp {
		return false
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		if r.peers[from].aside { // Raft has no way for a leader to resign, so it counts as gone
			r.lostTouch(from)
			return false
		}
		if e := &r.election; m.GetTerm() >= e.role.term {
			e.heardAt, e.excused = r.host.Now(), false
		}
	case pb.MsgPreVote:
		return r.noteCanvass(from, m)
	}
	return true
}

func (r *Replica) noteCanvass(from int, m *pb.Message) bool {
	e := &r.election
	switch now := r.role(); {
	case now.state == raft.StateLeader:
		if !e.beatEarly { // the peer takes this leader for gone, or has just started
			e.beatEarly = true
			r.node.Tick()
		}
	case now.leader != NoLeader:
		e.canvass = m
		if from == now.leader && m.GetTerm() > now.term { // it has stepped down
			r.giveUpLeader(from)
			return false
		}
	case now.state == raft.StatePreCandidate && e.tries <= politeTries && from > r.id.Replica:
		// Two equals who each encouraged the other would split the vote.
		theirs := position{term: m.GetLogTerm(), index: m.GetIndex()}
		return theirs != r.log.history.last() || m.GetTerm() != now.term+1
	}
	return true
}

// jitter returns a random duration from d to one and a half times d.
func (r *Replica) jitter(d time.Duration) time.Duration {
	return d + time.Duration(r.random()%uint64(d/2))
}

func backOff(first time.Duration, tries, maxDoublings int) time.Duration {
	return first << min(tries, maxDoublings)
}

// An alarm is the one timer that recovery, and after it the election, waits on.
type alarm struct {
	due  time.Duration
	stop func()
}

func (r *Replica) setAlarm(d time.Duration, fn func()) {
	r.alarm.cancel()
	r.alarm = alarm{due: r.host.Now() + d, stop: r.host.After(d, func() { r.guard(fn) })}
}

func (a *alarm) cancel() {
	if a.stop != nil {
		a.stop()
		a.stop = nil
	}
}
