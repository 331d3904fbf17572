package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/run"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
)

// This file gives the final batch a second chance. Nothing is spent before a run's entry, so
// a lane's last run is not proposed while somebody is expected, and is run again if a voter
// who has stayed since last call is left with too few others.

// maxVoids is how many of a voter's runs the office gives up by choice, for whatever lane or cause.
// With the jam that one cheat can add, that is still fewer than make a voter turn to another door.
const maxVoids = protocol.MaxAnswers - 2

// pace returns a member's. It gets time for a lost packet if its run is patient or the office's
// lines are lossy, and in a patient run also to notice a change of network.
func (l *Line) pace(v *voter, lossy bool) run.Pace {
	pace := v.pace
	if l.stayed(v) != 0 && (v.batch.patient || lossy) {
		pace.Extra += pace.Resent()
		if v.batch.patient {
			pace.Alone = timing.Stall
		}
	}
	return pace
}

// awaitDropped gives a voter whom a run is dropping the time to come back, however many are. One
// who has hung up must dial again. One who is silent may have yet to notice that, or have a thin line.
func (l *Line) awaitDropped(v *voter, cut bool) {
	nearsClose := l.manifest.Mixing.Lodging && l.firstLastCall(v.lanes).Sub(l.now()) < timing.Slowest
	if l.stayed(v) == 0 || v.lanes&l.hours.called == 0 && !v.batch.patient && !nearsClose {
		return
	}
	wait := timing.WayBack(0, l.breadth())
	if cut {
		// Its own door may have died, and it may try others that have.
		now, dead := l.Host.Now(), max(l.breadth().MayBeDead()-1, l.deadReplicas())
		notices := min(timing.Silence(now-v.joined)+timing.Allowance(3*v.pace.RoundTrip), timing.MostSilence)
		wait = v.batch.began + max(notices+time.Duration(dead)*timing.Stagger+timing.Reach, l.thinAnswer(v)) - now
	}
	l.await(v, max(wait, timing.Resent+v.pace.RoundTrip, v.rivalBy-l.Host.Now())+timing.Detour(v.pace.RoundTrip))
	if cut || v.orphaned {
		l.doubtDoor(v)
	}
}

// thinExchange returns how long the bytes of a member's invitation and answer take on the thinnest line that is served.
func (l *Line) thinExchange(b *batch) time.Duration {
	return time.Duration(shuffle.ExchangeSize(l.manifest, l.Signer.ID().Office, len(b.voters), b.lanes)) * time.Second / timing.ThinnestLine
}

// thinAnswer returns how long a last run waits for the answer of a member on such a line.
func (l *Line) thinAnswer(v *voter) time.Duration {
	return min(v.pace.Allowed()+l.thinExchange(v.batch), timing.Slowest)
}

// A lastRun is what decides the fate of the last run that a lane has under way, after its last call or with its whole roll.
// An extension changes nothing for a run that is under way, since that has left no reserve behind.
type lastRun struct {
	enough   bool // others who asked in time make a batch of their own, or the whole roll has come
	settled  bool // nobody else is expected
	leftOut  bool // a voter is waiting who has stayed since last call
	answered bool // its members have, so that they can be seated again at once
	again    bool // some of them have had a run given up before
	recalled bool // another of the lane just has, and its voters are coming back
	possible bool // there is time to run it again, and its members would answer
	costly   bool // but too few of those who are here would be left after the closing time
}

type fate uint8

const (
	goOn fate = iota
	holdBack
	recall
)

func (r lastRun) fate() fate {
	switch {
	case r.enough || !r.possible:
		return goOn
	case r.recalled:
		return holdBack
	case r.leftOut && r.answered && !r.costly && (r.settled || !r.again):
		return recall
	case !r.settled:
		return holdBack
	}
	return goOn
}

// finishRuns proposes the entries of the runs that have ended, but for those that it holds back
// or recalls. At a lane's hard stop it gives up the runs that have not ended.
func (l *Line) finishRuns(now time.Time) {
	var held []*batch
	called := l.hours.called
	for _, b := range l.batches {
		b.called |= b.lanes & l.hours.called
		called |= b.called
	}
	for lane := range (called &^ (l.hours.stopped | l.hours.closing | l.Box.Closed())).All() {
		b := l.lastBatch(lane)
		if b == nil {
			continue
		}
		r := l.describe(b, lane, now)
		if !r.enough {
			held = append(held, l.backingUp(lane, r.fate() != goOn)...)
		}
		switch r.fate() {
		case holdBack:
			held = append(held, b)
		case recall:
			l.abandon(b)
		}
	}
	for _, b := range l.batches {
		switch {
		case b.outcome != nil && (b.abandoned || !slices.Contains(held, b)):
			l.end(b, *b.outcome)
		case b.outcome == nil && !b.ended && b.lanes&l.hours.stopped != 0:
			l.abandon(b)
		}
	}
}

// backingUp returns the batches of a lane if one of them has less than a reserve, and is still to be mixed
// or may be run again. Should that lose too many, its voters will need one of the others.
func (l *Line) backingUp(lane int, again bool) []*batch {
	batches := slices.DeleteFunc(slices.Clone(l.batches), func(b *batch) bool { return b.ended || !b.spends().Has(lane) })
	if slices.ContainsFunc(batches, func(b *batch) bool { return (again || b.outcome == nil) && b.wanting[lane] < l.policy.reserve() }) {
		return batches
	}
	return nil
}

// lastBatch returns the latest batch of a lane that can still be run again, if any.
func (l *Line) lastBatch(lane int) *batch {
	for _, b := range slices.Backward(l.batches) {
		if !b.ended && b.spends().Has(lane) {
			return b
		}
	}
	return nil
}

func (l *Line) describe(b *batch, lane int, now time.Time) lastRun {
	r, left := lastRun{answered: b.collected, settled: l.hours.sure.Has(lane)}, 0
	if !l.hours.called.Has(lane) {
		r.settled = !l.awaits().Has(lane)
	}
	// A bare floor will not do until it has started, since only then does this run wait to back it up.
	reserve := l.policy.reserve()
	for v, wanted := range l.unplaced(federation.Lane(lane)) {
		if wanted&l.inTime(v) != 0 {
			left++
		}
		if r.leftOut = r.leftOut || l.stayed(v).Has(lane); left == reserve {
			return lastRun{enough: true}
		}
	}
	r.enough = !r.leftOut && l.allHaveCome(lane)
	r.recalled = slices.ContainsFunc(l.batches, func(other *batch) bool { return other.abandoned && (other.lanes &^ other.short).Has(lane) })
	r.again, r.possible, r.costly = l.voids(b) > 0, l.canRerun(b, now), !l.keepsFloor(b, now)
	return r
}

// mayRerun reports whether a run can be given up with no loss to its members.
func (l *Line) mayRerun(b *batch, now time.Time) bool {
	return l.canRerun(b, now) && l.keepsFloor(b, now)
}

// canRerun reports whether there is time for another run even after a failover, and its members will all answer it.
func (l *Line) canRerun(b *batch, now time.Time) bool {
	return l.voids(b) < maxVoids && l.timeLeft(b.lanes, now) >= l.safeRunTime()
}

// keepsFloor reports whether each lane of a run would do so without those whom the closing time sends away.
func (l *Line) keepsFloor(b *batch, now time.Time) bool {
	var early federation.Lanes
	for lane := range b.lanes.All() {
		if l.Box.Closes(lane).Sub(now) > timing.Grace {
			early |= federation.Lane(lane)
		}
	}
	floor := l.manifest.Mixing.Floor
	var present census
	kept := l.punctual(b.lanes&^early, floor)
	for _, v := range b.voters {
		if v.batch == b {
			present.add(v.lanes, 1)
			kept.add(l.inTime(v), 1)
		}
	}
	issued := present.atLeast(floor, b.lanes&^early)
	return kept.atLeast(floor, issued) == issued
}

// timeLeft returns the time until the first hard stop of some lanes.
func (l *Line) timeLeft(lanes federation.Lanes, now time.Time) time.Duration {
	left := never
	for lane := range lanes.All() {
		left = min(left, l.hardStop(lane).Sub(now))
	}
	return left
}

// stayed returns the lanes whose last call a voter's present visit made. A page's visit outlasts a
// reload, so its ticket dates it. One who has left run after run unfinished has had its second chance.
func (l *Line) stayed(v *voter) federation.Lanes {
	if l.unreliable(v) {
		return 0
	}
	if v.page || l.manifest.Mixing.Lodging {
		return l.inTime(v)
	}
	return l.calledBy(v.began, v.lanes)
}

// abandon sees to it that a run ends void, even if it has been mixed.
func (l *Line) abandon(b *batch) {
	b.abandoned = true
	l.Runs.Abandon(b.id)
}

// voided turns the end of a run that was mixed into that of a void one.
func voided(e run.Ended) run.Ended {
	e.Entry, e.Void = ballotbox.VoidEntry(e.Run), true
	return e
}
