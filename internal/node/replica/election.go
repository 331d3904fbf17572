package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/node/disklog"
	"referendum/internal/timing"
)

// politeTries is in how many campaigns the lower number goes first.
const politeTries = 5

// election decides when to campaign. Raft's own timer draws from crypto/rand
// and needs every replica to tick, so only a leader ticks here. A follower
// refuses to help a rival until it has given up its leader itself, so one
// replica's bad link or clock unseats nobody.
type election struct {
	role      role          // as of the last Ready
	heardAt   time.Duration // from the leader
	excused   bool          // this silence has been put down to a stall once
	tries     int           // campaigns since there was a leader
	refused   bool          // one of them has lost a vote
	stoodAt   time.Duration // in the last
	waitEnds  time.Duration // for the votes of this term
	headStart bool          // it has just started, and lets lower numbers campaign first
	canvass   *pb.Message   // the last request for a pre-vote that came while there was a leader
	beatEarly bool          // the leader has sent an extra heartbeat since its last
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

// awaitFirstLeader gives replica 0 a head start, since voters try it first. But a recovery that
// missed a peer has deposed any leader, and an office that has begun its work then needs the quickest successor.
func (r *Replica) awaitFirstLeader() {
	r.election.role, r.election.headStart = r.role(), true
	gap := timing.HeadStart
	if r.sureFrom > 0 && r.log.History().Last().Index > 0 {
		gap = timing.CampaignGap
	}
	r.setAlarm(time.Duration(r.id.Replica)*gap, r.wake)
}

// noteRole sets the alarm that suits a new role.
func (r *Replica) noteRole() {
	e := &r.election
	was, now := e.role, r.role()
	e.role, e.headStart = now, e.headStart && now == was
	r.noteUnrest(was, now)
	switch {
	case now == was:
	case now.leader != NoLeader:
		r.host.Log().Info("the office has a leader", "leader", now.leader, "term", now.term)
		e.tries, e.refused, r.doubtful = 0, false, false
		if now.state == raft.StateLeader {
			r.startPace()
		} else {
			r.setAlarm(r.silence(now.leader), r.wake)
		}
	case now.state == raft.StateCandidate: // it must show its voters that it waits, before they give up
		e.stoodAt = r.host.Now()
		r.beginVoteWait()
	case now.term != was.term || was.state == raft.StateLeader:
		r.beginVoteWait()
	case was.state == raft.StateCandidate && now.state == raft.StateFollower && !e.refused && r.host.Now()-e.stoodAt < timing.VoteWait/2:
		// A majority has promptly said no, so the campaigns that nobody heard are no reason to wait long.
		// Over slow links, or more than once, that would unseat winners who are waiting for far keepers.
		e.tries, e.refused = 0, true
		r.setAlarm(r.jitter(timing.VoteWait), r.wake)
	}
}

func (r *Replica) wake() {
	e := &r.election
	switch now := r.role(); {
	case now.state == raft.StateLeader:
		r.beat()
	case now.leader != NoLeader:
		r.watchLeader(now.leader)
	case r.isClaiming() && !r.aside():
		r.keepClaiming()
	default:
		// One with a backlog or a stuck disk would keep the office waiting.
		if r.applied >= r.readyAt && !r.aside() && r.host.Now() >= r.handover.holdUntil {
			must(r.node.Campaign())
		}
		if r.askKeepers(); e.tries > 0 { // the election may have to be a fence
			r.callKeepers(timing.PeerDoubt)
		}
		r.setAlarm(r.jitter(backOff(timing.CampaignRetry, e.tries, 5)), r.wake)
		e.tries++
	}
}

// keepClaiming has a candidate's voters wait with it, however far away the keepers are.
func (r *Replica) keepClaiming() {
	if r.considerHandover() || r.giveOtherChainATurn() {
		return
	}
	r.sendAll(kindBeat)
	// With every replica's vote it may need fewer keepers.
	end := r.log.History().Last()
	for i, vote := range r.consent.votes {
		if vote == nil {
			r.deliver(&pb.Message{
				Type: pb.MsgVote.Enum(), From: new(raftID(r.id.Replica)), To: new(raftID(i)),
				Term: new(r.consent.term), LogTerm: &end.Term, Index: &end.Index,
			})
		}
	}
	r.remindKeepers()
	r.setAlarm(timing.Heartbeat, r.wake)
}

// awaits reports whether this replica has voted for a peer, which does not lead yet.
func (r *Replica) awaits(candidate int) bool {
	return r.role().leader == NoLeader && r.node.BasicStatus().GetVote() == raftID(candidate)
}

func (r *Replica) watchLeader(leader int) {
	e, now := &r.election, r.host.Now()
	switch left, late := e.heardAt+r.silence(leader)-now, now-r.alarm.due; {
	case left > 0:
		r.setAlarm(left, r.wake)
	case late > timing.HeldUp && !e.excused:
		e.excused = true
		r.setAlarm(min(2*late, timing.Excuse), r.wake)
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
	r.setAlarm(timing.FirstCampaign+time.Duration(rank)*timing.CampaignGap, r.wake)
}

// LinkDown says that the link to a peer broke or was refused. If that peer was
// the leader, an election starts at once.
func (r *Replica) LinkDown(replica int) {
	if r.isPeer(replica) {
		r.peers[replica].heard, r.handover.broken = false, r.handover.broken.With(replica, true)
		r.guard(func() { r.lostTouch(replica) })
	}
}

func (r *Replica) lostTouch(replica int) {
	if r.node == nil {
		return
	}
	r.node.ReportUnreachable(raftID(replica))
	if now := r.role(); now.leader == replica || now.state == raft.StateFollower && r.awaits(replica) {
		r.giveUpLeader(replica)
	}
}

// noteMessage looks at a peer's message before Raft does, and reports whether
// Raft is to see it.
func (r *Replica) noteMessage(from int, m *pb.Message) bool {
	if r.log.Waiting() >= maxWaiting && m.GetType() != pb.MsgHeartbeat && m.GetType() != pb.MsgHeartbeatResp {
		return false
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		if r.peers[from].aside { // Raft has no way for a leader to resign, so it counts as gone
			r.lostTouch(from)
			return false
		}
		if m.GetTerm() >= r.election.role.term {
			r.hearLeader(from)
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
	case e.headStart && m.GetIndex() < r.log.History().Last().Index && m.GetLogTerm() <= r.log.History().Last().Term:
		// The peer lacks entries, so this replica will refuse it, and may be the only one that can win.
		e.headStart = false
		r.setAlarm(timing.CampaignGap, r.wake)
	case now.state == raft.StatePreCandidate && e.tries <= politeTries && from > r.id.Replica:
		// Two equals who each encouraged the other would split the vote.
		theirs := disklog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		return theirs != r.log.History().Last() || m.GetTerm() != now.term+1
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
