package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"referendum/internal/base/smallset"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
	"referendum/internal/timing"
	"referendum/wire"
)

// A leader that reaches its peers and no other office can do no work, and its heartbeats would keep
// them from electing another. So its messages say what it lacks. Its peers then try to reach that,
// and say whether they do. It hands over only to one that does: while the whole office is cut off,
// nobody could do better. A candidate that waits for its keepers does the same. An election takes more
// of them than an entry does, so one that reaches too few for that looks for a peer whom they would elect.

// Relays are what a leader needs in other offices, besides its keepers.
type Relays interface {
	// Silent reports whether they have all left this replica without an answer for long.
	Silent() bool
	// Reached calls them, and reports whether any has answered lately.
	Reached() bool
}

// What a replica may lack or reach, as members of a set.
const (
	needKeepers = iota
	needRelays
	needDepth // as many keepers as an office needs that lacks a replica
	needLinks // for a leader's entries, which only a successor can try, or to the leader; see stranded.go
	needRoom  // on its machine's link, and of use to a leader
	needSpare // room on that link, which is all that a refill asks for
	needClaim // as many keepers as an election needs
	needFence // and those must be a reading. Only a candidate says this, beside needClaim
)

// calmFor is how long after a long queue a replica offers to lead. Where all machines are short, their queues come
// and go, and the lead would only move from one to the next.
const calmFor = 15 * time.Second

// A handover is what a replica last found out about its way to other offices.
type handover struct {
	lacks     smallset.Set // as a leader or candidate
	reaches   smallset.Set
	triedAt   time.Duration // for a peer that lacks something
	busyUntil time.Duration // its own line to other offices is full, so their answers are late
	holdUntil time.Duration // it has handed over, and does not campaign before

	wantedUntil time.Duration // a client has asked for something
	greetedAt   time.Duration // its peers, since one is stranded
	unitedAt    time.Duration // when no follower last offered to take a stranded one in

	agreed   disklog.Position // the last note, as of the last heartbeat
	agreedAt time.Duration    // when that last moved, or no entry was waiting
	broken   smallset.Set     // the followers whose links have broken since

	queue       time.Duration // on its machine's link
	queuedSince time.Duration // when that became long
	calmFrom    time.Duration // when it will have had no long one for calmFor
	staysUntil  time.Duration // it was handed the lead, so a queue may be of the lead's own making
	isCutOff    bool          // it has lacked its keepers, and not reached them since. Its room is then of no use to a leader
}

// LineIsBusy says that a long message to or from another office is slowly getting through.
func (r *Replica) LineIsBusy() { r.handover.busyUntil = r.host.Now() + timing.BusyLine }

// Queued says how long packets now wait on this machine's link.
func (r *Replica) Queued(queue time.Duration) {
	h := &r.handover
	if h.queue < timing.LongQueue {
		h.queuedSince = r.host.Now()
	}
	if queue >= timing.LongQueue && r.election.role.state != raft.StateLeader {
		h.staysUntil = 0 // this queue is not of the lead's making
	}
	if max(h.queue, queue) >= timing.LongQueue {
		h.calmFrom = r.host.Now() + calmFor
	}
	h.queue = queue
	r.keeper.SetQueued(queue > 0)
	r.feeder.SetQueue(queue)
	for i := range r.peers {
		if r.peers[i].heard {
			r.noteQueues(&r.peers[i])
		}
	}
}

// lacksRoom reports whether a leader's link has long been full. Every voter's frames cross that
// link, and a follower needs far less of it. So a handover also helps the others who share it.
func (r *Replica) lacksRoom() bool {
	h, now := &r.handover, r.host.Now()
	return r.role().state == raft.StateLeader && now >= h.staysUntil &&
		h.queue >= timing.LongQueue && now-h.queuedSince >= timing.QueuedFor
}

// considerHandover is called at each of a leader's or a waiting candidate's heartbeats.
// It reports whether the replica has handed over.
func (r *Replica) considerHandover() bool {
	h, now, d := &r.handover, r.host.Now(), r.depthNow()
	short := !r.written(r.answersWithin(timing.KeeperSilence), d)
	h.isCutOff = short
	h.lacks = smallset.Set(0).With(needKeepers, short).With(needDepth, short && d == keeping.Deep).
		With(needRelays, r.relays != nil && r.role().state == raft.StateLeader && r.relays.Silent())
	if !short && r.cannotWin() {
		needsReading := r.consent.basis == keeping.Fence || r.tally().BehindFence
		h.lacks = h.lacks.With(needClaim, true).With(needFence, needsReading).With(needDepth, d == keeping.Deep)
	}
	if now < h.busyUntil { // a successor would fill it alike, and begin every run anew
		h.lacks = 0
	}
	h.lacks = h.lacks.With(needLinks, r.entriesCannotLeave())
	needs, successor := h.lacks.With(needLinks, false).With(needFence, false).With(needKeepers, true).With(needDepth, d == keeping.Deep), NoLeader
	if h.queue >= timing.LongQueue && r.isRefilling() { // a successor would fill its link alike, so only a queue between two pieces counts
		h.queuedSince = now
	}
	lacksRoom := r.lacksRoom()
	if lacksRoom { // peers say unasked whether they have room, since a question would wait in the queue too
		needs = smallset.Set(0).With(needRoom, true)
	}
	for i := range r.peers {
		p := &r.peers[i]
		if h.lacks == 0 && !lacksRoom || !r.couldSucceed(i, needs) {
			p.betterFor = 0
		} else if p.betterFor++; p.betterFor >= timing.HandoverBeats && successor == NoLeader {
			successor = i
		} else if lacksRoom && (successor == NoLeader || p.trip.last+timing.ShortQueue < r.peers[successor].trip.last) {
			successor = i // a peer may have a queue that it has not found yet
		}
	}
	switch uniter, idler := r.uniter(needs), r.idlerPeer(); {
	case successor == NoLeader && uniter == NoLeader && idler == NoLeader:
		return false
	case successor == NoLeader && uniter == NoLeader:
		successor, lacksRoom = idler, true
		r.host.Log().Warn("this machine has too few cores to spare, so the replica hands over", "successor", successor)
	case successor == NoLeader:
		successor = uniter
		r.host.Log().Warn("the route between this replica and a running peer is broken, so it hands over", "successor", successor)
	case lacksRoom:
		r.host.Log().Warn("this machine's link is full, so the replica hands over", "successor", successor, "queue", h.queue)
	default:
		r.host.Log().Warn("this replica does not reach the other offices or its followers' logs, and hands over", "successor", successor)
	}
	h.queuedSince, h.lacks, h.holdUntil = now, 0, now+timing.HandoverHold+timing.LinkTrips*h.queue
	for to := range r.peers {
		if r.peers[to].betterFor, r.peers[to].idlerSince = 0, 0; r.isPeer(to) {
			word := wire.AppendU8(r.header(to, kindHandover), successor)
			if r.send(to, word); lacksRoom { // entries that are still on their way would pass for a sign of life
				r.sendBulk(to, word)
			}
		}
	}
	r.moveToTerm(r.role().term + 1)
	return true
}

// couldSucceed reports whether a replica is a peer that is fit to lead, and reaches all that is needed.
func (r *Replica) couldSucceed(replica int, needs smallset.Set) bool {
	p := &r.peers[replica]
	// One that lacks entries would not get this replica's vote.
	caughtUp := r.role().state != raft.StateLeader || r.consent.synced[replica] >= r.panel.told.Index
	return r.isPeer(replica) && !r.isMissing(replica) && !p.aside && caughtUp && p.reaches&needs == needs
}

// cannotWin reports whether this replica claims a term, and the keepers that answer it are too few to elect it.
func (r *Replica) cannotWin() bool {
	return r.isClaiming() && !r.rule().IsElected(r.tally(), r.consent.basis, r.panel.those(r.answersWithin(timing.KeeperSilence)))
}

// couldWin reports whether some keepers would elect this replica, if it had the votes of a candidate that lacks them.
func (r *Replica) couldWin(lacks, keepers smallset.Set) bool {
	votes := len(r.peers)
	if lacks.Has(needDepth) {
		votes = r.majority()
	}
	voters := smallset.Set(1<<votes - 1)
	e := keeping.Election{Replicas: len(r.peers), Voters: voters, Informed: voters, BehindFence: lacks.Has(needFence)}
	return r.rule().IsElected(e, keeping.SureMajority, keepers)
}

// entriesCannotLeave reports whether a leader's entries have long reached no majority, over links that break.
// Heartbeats have a connection of their own. A link that is only slow does not break, and would be as slow for a successor.
func (r *Replica) entriesCannotLeave() bool {
	h, now := &r.handover, r.host.Now()
	if r.role().state != raft.StateLeader || h.agreed != r.panel.told.Position || h.agreed == r.log.History().Last() || r.noteCanWait() {
		h.agreed, h.agreedAt, h.broken = r.panel.told.Position, now, 0
	}
	return now-h.agreedAt >= timing.EntrySilence && len(r.peers)-h.broken.Len() < r.majority()
}

func (r *Replica) receiveHandover(from int, in *wire.Reader) error {
	successor := in.U8()
	if err := in.Done(); err != nil || r.node == nil || r.role().leader != from && !r.awaits(from) {
		return err
	}
	r.giveUpLeader(from)
	if successor == r.id.Replica {
		if r.handover.queue < timing.LongQueue {
			r.handover.staysUntil = r.host.Now() + timing.LeastLead
		}
		r.setAlarm(timing.FirstCampaign, r.wake)
	} else {
		r.setAlarm(timing.LeaderSilence, r.wake)
	}
	return nil
}

// tryFor finds out whether this replica reaches what a peer lacks.
func (r *Replica) tryFor(lacks smallset.Set) {
	h, now := &r.handover, r.host.Now()
	if lacks.With(needRoom, lacks.Has(needRoom) && h.isCutOff && h.queue == 0) == 0 || r.node == nil || now-h.triedAt < timing.Heartbeat/2 {
		return
	}
	if now-h.triedAt >= timing.LeaderSilence { // a keeper that has not been called since an earlier outage has not been silent all along
		for _, s := range r.panel.panelists {
			s.owes = s.owes && now-s.askedAt < timing.LeaderSilence
		}
	}
	h.triedAt = now
	heard := func(s *panelist) bool { return s.answered && !s.stuck && now-s.heardAt < timing.KeeperSilence }
	canUnite := r.canUnite()
	h.reaches = smallset.Set(0).With(needKeepers, r.written(heard, keeping.Shallow)).With(needDepth, r.written(heard, keeping.Deep)).
		With(needRelays, (lacks.Has(needRelays) || canUnite) && r.relays != nil && r.relays.Reached()).
		With(needClaim, lacks.Has(needClaim) && r.couldWin(lacks, r.panel.those(heard))).With(needLinks, canUnite)
	h.isCutOff = h.isCutOff && !h.reaches.Has(needKeepers)
	for _, s := range r.panel.panelists {
		r.ask(s)
	}
}

// needs returns what this replica lacks and what it reaches, for a message's header.
func (r *Replica) needs() (lacks, reaches smallset.Set) {
	if r.election.role.state == raft.StateLeader || r.election.role.state == raft.StateCandidate {
		lacks = r.handover.lacks.With(needRoom, r.handover.queue >= timing.LongQueue)
	}
	if r.isStranded(r.id.Replica) && r.election.role.state != raft.StateCandidate {
		lacks = lacks.With(needLinks, true)
	}
	if r.host.Now()-r.handover.triedAt < timing.LeaderSilence {
		reaches = r.handover.reaches
	}
	hasRoom := r.handover.queue == 0 && r.host.Now() >= r.handover.calmFrom && !r.handover.isCutOff
	return lacks, reaches.With(needRoom, hasRoom).With(needSpare, r.handover.queue == 0)
}
