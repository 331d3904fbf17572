package line

import (
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
)

// This file keeps two invariants.
//
//   - Whoever has asked in time is served or listed. Its claim does not expire, and goes into the
//     log within timing.Unlogged, or at once if the voter leaves the line.
//   - A voter's word for when it began gets it in only until the closing time, or until the office
//     has heard everyone who began by last call, if that is later. Then the office knows who
//     they are, and a roll call in the log tells the next leader.

// A claim is a join that a close must list, in those of its lanes for which it was in time.
type claim struct {
	request federation.Request
	asked   time.Time
	lanes   federation.Lanes
	logged  federation.Lanes
	left    time.Duration // when its voter went, or zero
	home    bool          // it had been given a time to come back
	lost    time.Duration // until when its voter may be on the way back from a broken connection
}

// maxClaims is how many are kept of a credential. It has several only if its devices ask for different lanes.
const maxClaims = 4

type ledger struct {
	claims map[int][]claim          // by place on the roll
	met    []federation.Lanes       // the same: the lanes in which the voter came while its word was taken
	missed map[int]federation.Lanes // the same: the closed lanes whose gathering the voter missed

	heardTo  time.Time          // the last call by which everyone who began has been heard
	rolled   federation.Lanes   // in which each claim is logged at once
	logged   ballotbox.RollCall // as last proposed, without the claims
	loggedAt time.Duration
	logBy    time.Duration // no claim is to be logged before it
}

// inheritLedger begins with the claims that the log has.
func (l *Line) inheritLedger() {
	c := l.Box.RollCall()
	l.ledger = ledger{claims: map[int][]claim{}, missed: map[int]federation.Lanes{}, met: make([]federation.Lanes, l.Roll.Len()), heardTo: c.HeardTo}
	l.ledger.logged = ballotbox.RollCall{HeardTo: c.HeardTo, Silent: c.Silent, Blackout: c.Blackout, Awaited: c.Awaited, Farthest: c.Farthest}
	l.troubles.farthest = c.Farthest
	for _, logged := range c.Claims {
		if index, onRoll := l.Roll.Index(logged.Request.Credential); onRoll {
			lanes := logged.Lanes & l.office.Lanes()
			l.ledger.met[index] |= lanes
			l.ledger.claims[index] = append(l.ledger.claims[index], claim{request: logged.Request, lanes: lanes, logged: lanes})
		}
	}
}

// heard returns the open lanes in which everyone who began by last call has been heard.
func (l *Line) heard() federation.Lanes {
	return l.hours.called &^ l.calledBy(l.ledger.heardTo.Add(time.Millisecond), l.hours.called)
}

// heardBy returns when that can be so at the earliest.
func (l *Line) heardBy(lane int) time.Time {
	return l.lastCall(lane).Add(min(timing.RollCall, l.manifest.Mixing.LastCall))
}

// doubtHearing takes back that voters have been heard, if trouble that began at some time may have kept them out.
func (l *Line) doubtHearing(since time.Time) {
	for lane := range l.heard().All() {
		if since.Before(l.heardBy(lane)) {
			l.ledger.heardTo = earliest(l.ledger.heardTo, l.lastCall(lane).Add(-time.Millisecond))
		}
	}
}

// barred returns the lanes in which a voter's word is taken no more. A leader that has been
// deposed may think that it has heard everyone, so the log must say so too.
func (l *Line) barred() federation.Lanes {
	lanes := l.hours.overdue & l.heard()
	for lane := range lanes.All() {
		if l.silentSince(l.heardBy(lane)) {
			lanes &^= federation.Lane(lane)
		}
	}
	return lanes &^ l.calledBy(l.Box.RollCall().HeardTo.Add(time.Millisecond), lanes)
}

// due returns the lanes in which a voter's claim is still to be served or listed.
func (l *Line) due(index int, c claim) federation.Lanes {
	if !l.Box.Entitled(index) || l.Box.Cheated(index) {
		return 0
	}
	return l.calledBy(c.asked, c.lanes) &^ l.Box.Settled(index)
}

// isOwed reports whether a voter has such a claim.
func (l *Line) isOwed(index int) bool {
	return slices.ContainsFunc(l.ledger.claims[index], func(c claim) bool { return l.due(index, c) != 0 })
}

// register notes a new join's claim. It takes the place of those that it covers.
func (l *Line) register(v *voter) {
	l.ledger.met[v.index] |= l.office.Lanes() &^ l.barred()
	c := claim{request: v.request, asked: v.asked, lanes: v.lanes}
	due := l.due(v.index, c)
	claims := slices.DeleteFunc(l.ledger.claims[v.index], func(earlier claim) bool {
		covered := l.due(v.index, earlier)&^due == 0
		if covered {
			c.logged |= earlier.logged
		}
		return covered
	})
	l.ledger.claims[v.index] = append(claims[:min(len(claims), maxClaims-1)], c)
	l.logSoon(due&^c.logged, v.shared && l.nearsLastCall()) // a housemate may be back only after the next leader has heard everyone
}

// logSoon has the claims logged if one is new in some lanes. Those that are in no hurry share an entry.
func (l *Line) logSoon(unlogged federation.Lanes, hurry bool) {
	if unlogged == 0 {
		return
	}
	g := &l.ledger
	since := g.loggedAt
	if l.manifest.Mixing.Lodging {
		since = l.Host.Now() // a lone voter has lodged by then, and needs no entry of this kind
	}
	if g.logBy, l.stale = min(g.logBy, since+timing.Unlogged), true; hurry || unlogged&g.rolled != 0 {
		g.logBy = 0
	}
}

// miss notes that a voter has gone. It has no claim to a lane that has yet to open.
func (l *Line) miss(v *voter) {
	claims, now := l.ledger.claims[v.index], l.Host.Now()
	for i := range claims {
		c := &claims[i]
		if c.request != v.request || l.joinedTwice(v) {
			continue
		}
		c.lanes, c.home, c.left = c.lanes&l.hours.opened, v.state == waiting && l.sentHome(v), now
		l.calendar.sent = l.calendar.sent || c.home
		unlogged := l.due(v.index, *c) &^ c.logged
		l.logSoon(unlogged, v.state == waiting || v.state == asked || unlogged&l.hours.called != 0)
	}
	if claims = slices.DeleteFunc(claims, func(c claim) bool { return l.due(v.index, c) == 0 }); len(claims) > 0 {
		l.ledger.claims[v.index] = claims
	} else if l.present[v.index] == nil {
		delete(l.ledger.claims, v.index)
	} else {
		l.ledger.claims[v.index] = nil
	}
}

// sentHome reports whether a voter has a time to come back at. It may go by one that has since been called off.
func (l *Line) sentHome(v *voter) bool { return v.given.After(l.now()) }

// joinedTwice reports whether a voter's join is in the line by another door.
func (l *Line) joinedTwice(v *voter) bool {
	other := l.present[v.index]
	return other != nil && other.request == v.request
}

// unserved returns a request of each voter who asked for a lane in time and has no token in it.
// Their order is one that a simulation can replay. It notes who missed a gathering.
func (l *Line) unserved(lane int) (requests []federation.Request) {
	for _, index := range slices.Sorted(maps.Keys(l.ledger.claims)) {
		listed, stayed := len(requests), l.present[index] != nil
		for _, c := range l.ledger.claims[index] { // all of them, since a door may have forged one
			if l.due(index, c).Has(lane) {
				requests, stayed = append(requests, c.request), stayed || !c.home || !l.timeOf(c.left).Before(l.lastCall(lane))
			}
		}
		if len(requests) > listed && !stayed {
			l.ledger.missed[index] |= federation.Lane(lane)
		}
	}
	return requests
}

// callRoll keeps the log up with who is owed, who has been heard, and whether voters can reach the office.
func (l *Line) callRoll(now time.Time) {
	g := &l.ledger
	for lane := range (l.hours.complete &^ l.heard()).All() {
		// A silence that began after that time takes no hearing back, so it must be judged first.
		unsure := l.blackout.isSilent() && !l.silentSince(l.heardBy(lane))
		if l.wakeBy(l.heardBy(lane), now); !now.Before(l.heardBy(lane)) && l.slowLinesAreBack() && !unsure {
			g.heardTo = latest(g.heardTo, l.lastCall(lane))
		}
	}
	rolled := l.heard() | l.hours.called&^l.calledBy(now.Add(-timing.Reach), l.hours.called) // most final batches are over by then
	if rolled&^g.rolled != 0 {
		g.logBy = 0
	}
	g.rolled = rolled
	c := ballotbox.RollCall{
		HeardTo: g.heardTo, Silent: l.blackout.silent, Blackout: l.inBlackout(),
		Awaited: l.awaitedByNext(g.logged.Awaited), Farthest: min(l.troubles.farthest, timing.MostPause),
	}
	urgent := !c.HeardTo.Equal(g.logged.HeardTo) || !c.Silent.Equal(g.logged.Silent) || c.Blackout != g.logged.Blackout
	changed := urgent || c.Awaited != g.logged.Awaited ||
		timing.Detour(c.Farthest) > timing.Detour(g.logged.Farthest)+timing.Slow
	if wait := max(g.logBy, g.loggedAt+timing.Tick) - l.Host.Now(); !changed && wait > 0 {
		if g.logBy != never {
			l.wakeIn(wait)
		}
		return
	}
	ripe, next := l.unloggedClaims(), never
	if len(ripe) > ballotbox.MaxRequests {
		if ripe, next = ripe[:ballotbox.MaxRequests], 0; c.HeardTo.After(g.logged.HeardTo) {
			c.HeardTo = g.logged.HeardTo
		}
	}
	for _, r := range ripe {
		c.Claims = append(c.Claims, ballotbox.Claim{Lanes: r.lanes, Request: r.claim.request})
	}
	if changed || len(ripe) > 0 {
		propose := l.Log.Propose
		if !urgent && l.hours.called&^l.Box.Closed() == 0 { // only a new leader will read it
			propose = l.Log.ProposeUnhurried
		}
		if propose(c.Entry()) != nil {
			return
		}
		g.logged = ballotbox.RollCall{HeardTo: c.HeardTo, Silent: c.Silent, Blackout: c.Blackout, Awaited: c.Awaited, Farthest: c.Farthest}
	}
	for _, r := range ripe {
		r.claim.logged |= r.lanes
	}
	if g.loggedAt, g.logBy = l.Host.Now(), next; next != never {
		l.wakeIn(max(next-g.loggedAt, timing.Tick))
	}
}

// A ripeClaim is one that the log should have in some lanes.
type ripeClaim struct {
	index int
	claim *claim
	lanes federation.Lanes
}

// unloggedClaims returns all that it lacks, in an order that a simulation can replay.
func (l *Line) unloggedClaims() (ripe []ripeClaim) {
	for index, claims := range l.ledger.claims {
		for i := range claims {
			c := &claims[i]
			if due := l.due(index, *c) & l.ledger.met[index] & l.hours.opened &^ (c.logged | l.hours.closing | l.handedIn(index)); due != 0 {
				ripe = append(ripe, ripeClaim{index, c, due})
			}
		}
	}
	slices.SortStableFunc(ripe, func(a, b ripeClaim) int { return a.index - b.index })
	return ripe
}
