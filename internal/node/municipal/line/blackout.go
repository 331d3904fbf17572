package line

import (
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/wire"
)

// This file finds the outages that no replica suffers: those of the way from the voters to the
// office. There are three signs of one. Voters of the line go missing together, other offices
// cannot be heard, or voters who get through say that they were kept out.
//
// A voter who gets through shows only that its own network works. So no sign is taken back for
// that: a blackout lasts until those whom it took are back, under any leader.

// Outside is the rest of the federation.
type Outside interface {
	// Call asks for a sign of life if one is due. It returns the last span in which the office was
	// cut off, or zero, and since when a silence is going on that may turn out to be the next, or zero.
	Call() (cut door.Trouble, silent time.Duration)
	// Inherit takes over a silence since some time, which an earlier leader could not judge.
	Inherit(since time.Duration)
	// HeardSince reports whether enough has been heard since some time to show that no silence had begun by then.
	// If not it asks, unless it has since.
	HeardSince(t time.Duration) bool
	// RoundTrip returns how long those signs have lately taken.
	RoundTrip() time.Duration
}

// A blackout is what a leader knows of the way to its office. All times are on the host's clock.
type blackout struct {
	elected  time.Duration
	spoke    time.Duration // when a voter last did
	answered time.Duration // and when one last answered a run

	missing  missing
	orphans  missing       // may yet come back by another door
	fresh    bool          // a voter has been lost in this turn
	severed  time.Duration // until when the missing are taken to be kept out, unless they come back; or zero
	excused  map[int]int   // how often a close has waited for each voter whose connection broke
	cut      door.Trouble  // the last span without the outside that has been made up
	silent   time.Time     // since when the outside has been, while it is not known whose fault that is; or zero
	unjudged bool          // that is from an earlier leader, and nobody has been asked yet
	over     time.Duration // when everyone whom the last blackout kept out has joined

	lull    lull
	line    int             // the most who have been connected since a voter last spoke, if one has gone
	manned  time.Duration   // when the line last had enough voters to show a blackout
	keptOut []time.Duration // when the last few newcomers began, if each says that it was kept out
	rumour  door.Trouble    // trouble for which there is only their word
}

// inheritBlackout goes on from what the log says, with the longest way back.
func (l *Line) inheritBlackout() {
	now, long, c := l.Host.Now(), timing.MostBackOff, l.Box.RollCall()
	l.blackout = blackout{
		elected: now, missing: missingLine(c.Awaited, now), excused: map[int]int{}, spoke: now - long, manned: now,
		rumour: door.Trouble{Began: now - 4*long, Ended: now - 4*long},
	}
	if c.Blackout {
		l.makeUp(now - long)
	}
	if l.Outside != nil {
		l.blackout.silent, l.blackout.unjudged = c.Silent, !c.Silent.IsZero()
	}
}

// makeUp notes that no voter may have got through since some time.
func (l *Line) makeUp(since time.Duration) {
	l.loseTime(since)
	l.blackout.over = door.Trouble{Began: since, Ended: l.Host.Now()}.Over(l.breadth())
}

func (l *Line) timeOf(d time.Duration) time.Time { return l.now().Add(d - l.Host.Now()) }

// fell returns when the way to the office may have failed, by the connections that died.
func (b *blackout) fell() time.Duration { return b.missing.first - timing.Unacked - timing.MostBeat }

func (b *blackout) isSilent() bool { return !b.silent.IsZero() }

// silentSince reports whether such a silence began before some time.
func (l *Line) silentSince(t time.Time) bool {
	return l.blackout.isSilent() && l.blackout.silent.Before(t)
}

// outsideHeardSince reports whether it is known that no such silence had. One takes seconds to notice.
func (l *Line) outsideHeardSince(t time.Time) bool {
	if l.Outside == nil || l.Outside.HeardSince(l.Host.Now()-l.now().Sub(t)) {
		return true
	}
	l.wakeIn(timing.Soon)
	return false
}

// inBlackout reports whether the next leader must make up a blackout.
func (l *Line) inBlackout() bool {
	left := l.blackout.over - l.Host.Now()
	if left > 0 {
		l.wakeIn(left)
	}
	return left > 0
}

// awaitedByNext returns how many voters the next leader must get back before it takes the way to be open:
// all who are known to get through, and a half to three quarters of the rest. The log's number stands while it is such.
func (l *Line) awaitedByNext(logged int) int {
	b, sure, half, present := &l.blackout, 0, 0, len(l.present)
	present += l.stayForFloor() - len(l.lodgers.next) - len(l.lodgers.entering)
	for _, batch := range l.batches {
		if batch.ended { // the log must not have a run's entry, and still expect those whom it serves
			present -= batch.seated
		}
	}
	if b.severed == never || b.missing.inherited() {
		sure, half = present, b.missing.awaited()
	} else if line := present + len(b.orphans.lost); line >= witnesses && l.nearsLastCall() {
		half = line / 2
	}
	rest := logged - sure
	lately := rest >= l.manifest.Mixing.Floor/2 && l.Host.Now()-l.ledger.loggedAt < timing.QueuedEvery // a long line grows after each batch
	if rest <= half+half/2 && (rest >= half || lately) {
		return logged
	}
	return sure + half + half/3
}

// nearsLastCall reports whether an outage now could keep out a punctual voter whom the office has not heard.
func (l *Line) nearsLastCall() bool {
	lanes := l.office.Lanes() &^ (l.Box.Closed() | l.heard())
	return lanes != 0 && l.firstLastCall(lanes).Sub(l.now()) < timing.LongWait
}

// hearVoter notes a frame from a voter.
func (l *Line) hearVoter(v *voter) {
	b, now := &l.blackout, l.Host.Now()
	if now < b.severed {
		l.makeUp(b.fell())
	}
	if now < b.over && now-b.spoke >= timing.DialWait {
		l.expect(timing.Regather)
	}
	l.noteLull()
	if b.missing.hear(v.index, v.asked.Before(l.timeOf(b.elected))); !b.missing.any() {
		b.severed = 0
	}
	if b.orphans.hear(v.index, false); v.bound {
		b.answered = now
	}
	b.spoke = now
}

// mostExcuses is how often a close waits for one voter whose connection has broken.
const mostExcuses = 2

// lose notes a voter who is gone unbidden, unless it has left unanswered a run that most have answered.
func (l *Line) lose(v *voter) {
	b, owed := &l.blackout, l.inTime(v)&^l.Box.Settled(v.index)
	l.loseLodger(v)
	if owed == 0 || v.quit || l.sentHome(v) || v.state == seated && !v.bound && v.batch.mostlyAnswered() {
		return
	}
	l.countLoss(v.index, false)
	wayBack := timing.WayBack(timing.Unnoticed, l.breadth()) + timing.Detour(v.pace.RoundTrip)
	if b.excused[v.index] == mostExcuses || l.firstLastCall(owed).Sub(l.now()) > wayBack {
		return
	}
	b.excused[v.index]++
	for i := range l.ledger.claims[v.index] {
		l.ledger.claims[v.index][i].lost = l.Host.Now() + wayBack
	}
	if (v.state == waiting || v.state == asked) && l.stayed(v) != 0 {
		l.await(v, wayBack)
	}
}

// loseLodger counts a voter who was asked to lodge and has gone without a goodbye, since it may lack its
// answer. A visit that only asks again does not count: a few voters could make any number of those.
func (l *Line) loseLodger(v *voter) {
	m := &l.blackout.missing
	// One who got through after others went missing, or after the time for a roll call, is no sign of a
	// blackout that kept a punctual voter out. Perhaps only its goodbye was lost.
	joinedInTime := l.calledBy(l.timeOf(v.joined-timing.RollCall), v.askedFor) != 0
	if v.quit || !joinedInTime || m.heard[v.index] || v.state == answered && l.mayHaveItsAnswer(v) {
		return
	}
	l.countLoss(v.index, false)
	if v.state != asked {
		m.unanswered++
	}
}

// mayHaveItsAnswer reports whether a lodger's hanging up is as good as a goodbye, which a reset can overtake.
// It is if it follows the answer promptly. During long trouble nothing is prompt, and the close waits anyway.
func (l *Line) mayHaveItsAnswer(v *voter) bool {
	now := l.Host.Now()
	return now-v.answeredAt < v.pace.Allowed()+timing.Leeway || l.troubles.calmAt-now > timing.RollCall
}

// loseRestarted counts as lost those who were told to join again after a last call, and have not. No door
// reports that their connections have died, since they have no stay.
func (l *Line) loseRestarted() {
	if l.hours.called == 0 {
		return
	}
	for index, a := range l.awaited {
		if a.restarted && l.Host.Now() >= a.until {
			if delete(l.awaited, index); l.inTime(a.voter)&^l.Box.Settled(index) != 0 {
				l.countLoss(index, false)
			}
		}
	}
}

// hearLost takes a door's word that a voter's packets have stopped. No voter leaves in that way by choice.
func (l *Line) hearLost(body []byte) {
	index := wire.NewReader(body).U32()
	if v := l.present[index]; v != nil && l.connected(v) {
		return // it is back by another door
	}
	if l.hasReasonToReturn(index) {
		l.countLoss(index, true)
	}
	l.blackout.fresh = l.blackout.missing.any() // even a voter who was owed nothing was one of the rest
}

// hasReasonToReturn reports whether a voter is still owed a token, or is held.
func (l *Line) hasReasonToReturn(index int) bool {
	return l.isOwed(index) || l.Box.Held(index)&^l.Box.Closed() != 0
}

func (l *Line) countLoss(index int, silent bool) {
	b, now := &l.blackout, l.Host.Now()
	if now >= b.severed && !b.missing.inherited() && now-b.missing.last > together {
		b.missing = missing{}
	}
	b.missing.lose(index, silent, now)
	b.fresh, l.stale = true, true
}

// weighLosses takes it for a blackout if half of the line is missing. If that may keep out voters
// whom the office has yet to hear, a fifth is enough whose packets have stopped: one network of several.
func (l *Line) weighLosses() {
	b, m := &l.blackout, &l.blackout.missing
	lost, rest := len(m.lost), max(len(l.stays), len(m.heard))
	awaitsNewcomers := func(since time.Duration) bool {
		return l.calledBy(l.timeOf(since), l.office.Lanes()&^l.Box.Closed()) != 0
	}
	worthAWait := lost+rest+l.alsoAway() >= l.manifest.Mixing.Floor || m.silent >= l.fewestServed() || m.unanswered >= witnesses
	half := lost >= max(witnesses, rest) && (worthAWait || awaitsNewcomers(max(b.fell(), b.answered)))
	switch {
	case m.silent >= witnesses && (half || outweighs*m.silent >= rest && awaitsNewcomers(b.fell())):
		b.severed = never
	case half: // Connections that were closed may have been a failing proxy's, or those of voters who are gone for good.
		b.severed = max(b.severed, m.last+timing.DialLimit)
	default:
		return
	}
	l.doubtHearing(l.timeOf(b.fell()))
}

// alsoAway counts those who are awaited and not among the missing, such as the few whom a run has dropped.
func (l *Line) alsoAway() (voters int) {
	for index, a := range l.awaited {
		if _, lost := l.blackout.missing.lost[index]; !lost && l.Host.Now() < a.until {
			voters++
		}
	}
	return voters
}

func (b *batch) mostlyAnswered() bool {
	answered := 0
	for _, v := range b.voters {
		if v.batch == b && v.bound {
			answered++
		}
	}
	return 2*answered > len(b.voters)
}

// watchTheWay notes a blackout at the end of each turn in which it lasts.
func (l *Line) watchTheWay() {
	b, now := &l.blackout, l.Host.Now()
	l.loseRestarted()
	if l.missOrphans(); b.fresh {
		b.fresh = false
		l.weighLosses()
	}
	if due := b.elected + timing.WayBack(timing.Unnoticed, l.breadth()); b.missing.inherited() && b.severed != never {
		if l.wakeIn(due - now); now >= due {
			b.severed, l.stale = never, true
		}
	}
	if now < b.severed {
		l.makeUp(b.fell())
	}
	l.watchOutside()
}

// watchOutside takes it for a blackout if the office is cut off from the others. A line that stays
// whole shows nothing against that, since its voters may be on the office's own network.
func (l *Line) watchOutside() {
	b, open := &l.blackout, l.office.Lanes()&^l.Box.Closed()
	// An outage that ends over a way back before last call keeps nobody out.
	from := l.firstLastCall(open).Add(-timing.LongWait)
	if l.Outside == nil || open == 0 || !l.timed {
		return
	}
	if l.now().Before(from) {
		b.silent, b.unjudged = time.Time{}, false
		l.wakeBy(from, l.now())
		return
	}
	l.wakeIn(timing.Heartbeat)
	if b.unjudged {
		b.unjudged = false
		l.Outside.Inherit(l.Host.Now() - l.now().Sub(b.silent))
	}
	cut, since := l.Outside.Call()
	if since == 0 {
		b.silent = time.Time{}
	} else if !b.isSilent() {
		b.silent = l.timeOf(since)
	}
	if cut != b.cut && l.Host.Now() < cut.Over(l.breadth()) {
		l.doubtHearing(l.timeOf(cut.Began))
		b.cut = cut
		l.makeUp(cut.Began)
	}
}
