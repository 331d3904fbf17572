package line

import (
	"math/rand/v2"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/run"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// A batch is the line's side of a run, from its roster until the log has its entry.
type batch struct {
	id        shuffle.RunID
	lanes     federation.Lanes
	voters    []*voter // by position, with those who have left it
	seated    int      // how many have not
	collected bool     // the run needs nothing more from them
	accused   []int    // the positions that its verdict names, if that gets into the log
	began     time.Duration
	abandoned bool // it is to end void
	ended     bool // its entry is on its way to the log
}

// at returns those of the voters at some positions who are still seated in b.
func (b *batch) at(positions []int) []*voter {
	voters := make([]*voter, 0, len(positions))
	for _, position := range positions {
		if v := b.voters[position]; v.batch == b {
			voters = append(voters, v)
		}
	}
	return voters
}

// start seats some waiting voters, and begins their run.
func (l *Line) start(voters []*voter, lanes federation.Lanes, now time.Time) {
	// Voters must not choose their neighbours, and those who fail together are best apart.
	rand.New(rand.NewChaCha8(sig.Random(l.Host.Rand()))).Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	b, seats := &batch{began: l.Host.Now(), lanes: lanes, voters: voters, seated: len(voters)}, make([]run.Seat, len(voters))
	for position, v := range voters {
		l.become(v, seated)
		v.batch, v.position, v.rerun, v.summoned, v.company = b, position, false, b.began, len(l.stays)
		seats[position] = run.Seat{Credential: v.request.Credential, Lanes: v.lanes, Offer: *v.offer, Pace: v.pace}
	}
	left := l.firstLastCall(lanes).Sub(now) + l.manifest.Mixing.LastCall + l.manifest.Mixing.Overtime
	b.id = l.Runs.Start(run.Batch{Lanes: lanes, Seats: seats, Left: left})
	l.batches, l.byID[b.id] = append(l.batches, b), b
}

// obeyRuns carries out the effects of the runs, and any that those cause.
func (l *Line) obeyRuns() {
	for effects := l.Runs.Take(); len(effects) > 0; effects = l.Runs.Take() {
		for _, effect := range effects {
			switch e := effect.(type) {
			case run.Stocked:
				l.stale = true
			case run.Send:
				l.note(door.Tell, e.Frame, l.byID[e.Run].at(e.To)...)
			case run.Dropped:
				l.drop(l.byID[e.Run].at(e.Cut), true)
				l.drop(l.byID[e.Run].at(e.Lost), false)
			case run.Collected:
				b := l.byID[e.Run]
				b.collected = true
				l.policy.losses.observe(len(b.voters), len(b.voters)-e.Members)
			case run.Ended:
				l.end(l.byID[e.Run], e)
			}
		}
	}
}

// endRuns gives up the runs of lanes that have come to their hard stop. Each ends void, even if it has been mixed.
func (l *Line) endRuns() {
	for _, b := range l.batches {
		if !b.ended && b.lanes&l.hours.stopped != 0 {
			b.abandoned = true
			l.Runs.Abandon(b.id)
		}
	}
}

// thinAnswer returns how much longer a member's answer, and so its next join, may take on the thinnest line that is served.
func (l *Line) thinAnswer(v *voter) time.Duration {
	size := shuffle.ExchangeSize(l.manifest, l.Signer.ID().Office, len(v.batch.voters), v.batch.lanes)
	return v.batch.began + min(v.pace.Allowed()+time.Duration(size)*time.Second/timing.ThinnestLine, timing.Slowest) - l.Host.Now()
}

// drop lets go of voters whose run goes on without them. They are free to join again at once.
func (l *Line) drop(voters []*voter, cut bool) {
	for _, v := range voters {
		if !v.orphaned {
			l.strike(v, cut)
		}
		if cut {
			l.excuseSilent(v, max(l.wayBack(v), l.thinAnswer(v)))
		} else if l.connected(v) {
			l.await(v, l.wayBack(v))
		}
		l.become(v, gone)
	}
	l.endStay(door.Restart, []byte(protocol.TooLate), voters...)
}

// end proposes a run's entry, and sends each of its voters on its way. Those who follow
// it, and its cheats, stay seated until the log has that entry.
func (l *Line) end(b *batch, e run.Ended) {
	insist(!b.ended, "a run ends once")
	b.collected, b.ended, l.stale = true, true, true
	if b.abandoned && !e.Void {
		e.Entry, e.Void = ballotbox.VoidEntry(e.Run), true
	}
	followers, cleared := b.at(e.Members), b.at(e.Cleared)
	for _, v := range slices.Concat(followers, cleared) {
		v.offer, v.rerun = e.Next[v.position], e.Void
		l.noteEnd(v, e)
	}
	b.accused = e.Blamed
	for _, v := range b.at(e.Restarted) {
		l.noteEnd(v, e)
	}
	l.restart(b.at(e.Restarted))
	l.spareRerun(cleared)
	l.readmit(cleared)
	for _, v := range followers {
		v.member = b.id
		l.follow(b.id, v)
	}
	l.propose(e.Entry)
}

// spareRerun has those of a void run lodge who have no offer for another, if the rest can run again without them.
// All would otherwise wait for their joins.
func (l *Line) spareRerun(cleared []*voter) {
	unoffered := slices.DeleteFunc(slices.Clone(cleared), func(v *voter) bool { return v.offer != nil })
	if len(cleared)-len(unoffered) < l.policy.needed() {
		return
	}
	for _, v := range unoffered {
		v.lodges = true
	}
}

// restart has voters join again whose run has failed through no fault of theirs.
func (l *Line) restart(voters []*voter) {
	for _, v := range voters {
		l.pastOf(v).rerun = l.connected(v)
		if l.connected(v) {
			l.await(v, v.pace.Allowed()+timing.Slowest) // it may have every ballot to make anew
		}
		l.expect(min(v.pace.Allowed(), timing.Stall))
		l.become(v, gone)
	}
	l.endStay(door.Restart, nil, voters...)
}

// propose insists for as long as this replica leads. After that the next term voids the run.
// The joins of those who still wait go ahead of the entry, and so reach the keepers with it.
func (l *Line) propose(entry []byte) {
	l.Book.LogAhead(func(index int) bool {
		c := l.callers[index]
		return c != nil && (c.last.state == seated || c.last.state == handedIn || c.last.state == following)
	})
	if l.Log.Propose(entry) != nil {
		l.Host.After(timing.Soon, func() { l.propose(entry) })
		return
	}
}

// Applied says that the log has ended a run. It frees the run's credentials.
func (l *Line) Applied(id shuffle.RunID) {
	l.stale = true
	b := l.byID[id]
	if b == nil || !b.ended {
		return
	}
	l.dismissCheats(b)
	for _, v := range b.voters {
		switch {
		case v.batch != b:
		case l.connected(v):
			l.become(v, following)
		default:
			l.become(v, gone)
		}
	}
	delete(l.byID, id)
	l.batches = slices.DeleteFunc(l.batches, func(other *batch) bool { return other == b })
	l.tell(id, true)
}

// dismissCheats refuses those whom the log has blamed for a run. That word is final, so it must not come sooner:
// a failover can lose the verdict, and the hard stop can put a plain void in its place.
func (l *Line) dismissCheats(b *batch) {
	var unproven []*voter
	for _, v := range b.at(b.accused) {
		if l.Box.Cheated(v.index) {
			l.dismiss(v, protocol.Refusal{Code: protocol.Blamed})
		} else {
			unproven = append(unproven, v)
		}
	}
	l.restart(unproven)
}
