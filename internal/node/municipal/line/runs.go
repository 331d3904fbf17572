package line

import (
	"math/rand/v2"
	"slices"
	"time"

	"referendum/federation"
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
	voters    []*voter         // by position, with those who have left it
	seated    int              // how many have not
	collected bool             // the run needs nothing more from them
	omits     federation.Lanes // those that some of its voters want besides
	wanting   census           // its voters who are still in it
	short     federation.Lanes // those of its lanes that too few of them have answered
	called    federation.Lanes // those of its lanes that have been past last call since it began, or whose whole roll had come
	began     time.Duration
	patient   bool       // it is worth a wait not to lose a member
	abandoned bool       // it is to end void
	outcome   *run.Ended // of a run that was mixed, until finishRuns lets it go
	ended     bool       // its entry is on its way to the log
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

// spends returns the lanes in which its voters are likely to need no other run.
func (b *batch) spends() federation.Lanes {
	if b.abandoned {
		return 0
	}
	return b.lanes &^ b.short
}

// returning returns its voters, if any of them may need another run in some lanes.
func (b *batch) returning(lanes federation.Lanes) []*voter {
	if (b.lanes|b.omits)&^b.spends()&lanes == 0 {
		return nil
	}
	return b.voters
}

// start seats some waiting voters, and begins their run.
func (l *Line) start(voters []*voter, lanes federation.Lanes, now time.Time) {
	// Voters must not choose their neighbours, and those who fail together are best apart.
	rand.New(rand.NewChaCha8(sig.Random(l.Host.Rand()))).Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	b, seats := &batch{began: l.Host.Now(), lanes: lanes, voters: voters, seated: len(voters)}, make([]run.Seat, len(voters))
	for lane := range lanes.All() {
		if l.allHaveCome(lane) {
			b.called |= federation.Lane(lane)
		}
	}
	// Where voters can lodge no run is the last chance of its members.
	mayBeLast := !l.manifest.Mixing.Lodging
	b.patient = mayBeLast && (lanes&(l.hours.called|b.called) != 0 || l.calendar.quiet)
	lossy := l.lateness.allows(len(voters)) && l.policy.forecast.rate(now)*timing.Resent.Seconds() < float64(l.manifest.Mixing.Batch)/2
	for position, v := range voters {
		l.become(v, seated)
		v.batch, v.position, v.rerun = b, position, false
		b.omits |= v.lanes &^ lanes
		b.wanting.add(v.lanes, 1)
		seats[position] = run.Seat{Credential: v.request.Credential, Lanes: v.lanes, Offer: *v.offer, Pace: l.pace(v, lossy)}
		if p := l.pasts[v.index]; p != nil {
			seats[position].Doubts, seats[position].Accuser = p.doubts, p.accuser
		}
	}
	again := mayBeLast && lanes&l.hours.called != 0 && l.mayRerun(b, now)
	if again && lanes&^l.hours.called == 0 && l.policy.losses.seen {
		for i := range seats {
			seats[i].Pace.Alone = 0 // a silent member has more likely gone, and the entry waits in case it has not
		}
	}
	b.id = l.Runs.Start(run.Batch{Lanes: lanes, Seats: seats, Recheck: again, Left: l.timeLeft(lanes, now)})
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
				b.short = b.lanes &^ b.wanting.atLeast(l.manifest.Mixing.Floor, b.lanes)
				l.policy.losses.observe(len(b.voters), len(b.voters)-e.Members)
			case run.Ended:
				b := l.byID[e.Run]
				b.collected, b.outcome, l.stale = true, &e, true
				if e.Void {
					l.end(b, e)
				}
			}
		}
	}
}

// drop lets go of voters whose run goes on without them. They are free to join again at once.
func (l *Line) drop(voters []*voter, cut bool) {
	for _, v := range voters {
		v.batch.wanting.add(v.lanes, -1)
		if !v.orphaned {
			l.strike(v, cut)
		}
		l.lose(v)
		l.awaitDropped(v, cut)
		l.become(v, gone)
	}
	l.endStay(door.Restart, []byte(protocol.TooLate), voters...)
}

// end proposes a run's entry, and sends each of its voters on its way. Those who follow
// it, and its cheats, stay seated until the log has that entry.
func (l *Line) end(b *batch, e run.Ended) {
	insist(!b.ended, "a run ends once")
	b.outcome, b.ended = nil, true
	if b.abandoned && !e.Void {
		e = voided(e)
	}
	followers, cleared := b.at(e.Members), b.at(e.Cleared)
	for _, v := range slices.Concat(followers, cleared) {
		v.offer, v.rerun = e.Next[v.position], e.Void
		l.noteEnd(v, e)
		if e.Void && (l.connected(v) || l.Host.Now() < v.reloadBy) {
			l.await(v, timing.Grace)
		}
	}
	for _, v := range b.at(e.Blamed) {
		l.dismiss(v, protocol.Refusal{Code: protocol.Blamed})
	}
	if l.manifest.Mixing.Lodging {
		for _, v := range b.at(e.Restarted) {
			l.noteEnd(v, e)
		}
	}
	l.restart(b.at(e.Restarted))
	l.readmit(cleared)
	for _, v := range followers {
		v.member = b.id
		l.follow(b.id, v)
	}
	l.propose(e.Entry)
}

// restart has voters join again whose run has failed through no fault of theirs.
func (l *Line) restart(voters []*voter) {
	for _, v := range voters {
		l.pastOf(v).rerun = l.connected(v)
		if l.connected(v) {
			l.awaitRejoin(v, timing.Slowest) // it may have every ballot to make anew
		}
		l.expect(min(v.pace.Allowed(), timing.Stall))
		l.become(v, gone)
	}
	l.endStay(door.Restart, nil, voters...)
}

// propose insists for as long as this replica leads. After that the next term voids the run.
func (l *Line) propose(entry []byte) {
	if l.Log.Propose(entry) != nil {
		l.Host.After(timing.Soon, func() { l.propose(entry) })
	}
}

// Applied says that the log has ended a run. It frees the run's credentials.
func (l *Line) Applied(id shuffle.RunID) {
	l.stale = true
	b := l.byID[id]
	if b == nil || !b.ended {
		return
	}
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
