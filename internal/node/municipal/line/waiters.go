package line

import (
	"slices"
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
)

// This file logs the requests of punctual voters who have left without a ballot, or have waited a while. They may
// never ask again, and the next leader must still list them. A voter who is served promptly costs no entry.

// waiters is what a leader needs for that.
type waiters struct {
	left      []int         // the places on the roll of those who have left since the last look
	lookAt    time.Duration // when the next is due, or zero
	hungUp    bool          // one of them has ended its connection in this turn
	canFollow bool          // this turn has proposed an entry, whose sync and messages another would share
}

// logWaiters takes a look in every timing.WaitersEvery, while anybody is present or has left.
// One who has hung up is logged at once, since no other replica knows of it.
func (l *Line) logWaiters() {
	w, now := &l.waiters, l.Host.Now()
	canFollow := w.canFollow
	w.canFollow = false
	if w.hungUp {
		w.hungUp = false
		l.proposeWaiters(l.leftPlaces())
	}
	if len(w.left) == 0 && len(l.present) == 0 {
		w.lookAt = 0
		return
	}
	if w.lookAt == 0 {
		w.lookAt = now + timing.WaitersEvery
	}
	if now >= w.lookAt || canFollow && now >= w.lookAt-timing.Tick {
		w.lookAt = now + timing.WaitersEvery
		l.proposeWaiters(append(l.leftPlaces(), l.waitingPlaces()...))
	}
	l.wakeIn(w.lookAt - now)
}

// leftPlaces returns the places on the roll of those who have left and are not back.
func (l *Line) leftPlaces() []int {
	return slices.DeleteFunc(slices.Clone(l.waiters.left), func(index int) bool {
		v := l.present[index]
		return v != nil && l.connected(v)
	})
}

// waitingPlaces returns the places of those who have waited a while.
func (l *Line) waitingPlaces() (places []int) {
	now := l.Host.Now()
	for index, v := range l.present {
		usual := timing.QueuedEvery // for a run or a lodgement
		if v.state == waiting {
			usual = timing.WaitersEvery / 2
		}
		if now-v.joined >= usual && v.claims&l.hours.opened&^v.logged != 0 {
			places = append(places, index)
		}
	}
	return places
}

// proposeWaiters proposes those of their requests that the log lacks. If that fails, the next look finds them again.
func (l *Line) proposeWaiters(places []int) {
	var joins []*voter
	var news []ballotbox.Waiter
	slices.Sort(places)
	for _, index := range slices.Compact(places) {
		c := l.callers[index]
		if c == nil {
			continue
		}
		for _, v := range c.joins {
			// A waiter counts as met, so one whose word was not taken must not become one.
			lanes := l.unlisted(v) & c.met & l.hours.opened &^ (l.hours.closing | v.logged | c.logged)
			if lanes != 0 && len(news) < ballotbox.MaxRequests {
				joins, news = append(joins, v), append(news, ballotbox.Waiter{Lanes: lanes, Request: v.request})
			}
		}
	}
	if len(news) > 0 && l.Log.ProposeUnhurried(ballotbox.WaitersEntry(news)) != nil {
		return
	}
	l.waiters.left = nil
	for i, v := range joins {
		v.logged |= news[i].Lanes
		if v.checked {
			l.callers[v.index].logged |= v.logged // so one who comes and goes cannot fill the log
		}
	}
}
