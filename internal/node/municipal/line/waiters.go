package line

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
)

// This file logs the request of each punctual voter as it joins. It may never ask again, and the next leader must still list it.

// waiters is what a leader needs for that.
type waiters struct {
	places []int         // on the roll, of those whose requests the log may lack
	nextAt time.Duration // until then they wait for each other, so that a rush shares its entries
}

// logWaiters proposes an entry if one is due.
func (l *Line) logWaiters() {
	w, now := &l.waiters, l.Host.Now()
	if len(w.places) > 0 && now >= w.nextAt {
		w.nextAt = now + timing.Slack
		l.proposeWaiters(w.places)
	}
	if len(w.places) > 0 {
		l.wakeIn(w.nextAt - now)
	}
}

// Shut returns the lanes whose doors are shut. No new waiter may be logged for them, since a waiter counts as met.
func (l *Line) Shut() federation.Lanes { return l.barred() }

// proposeWaiters proposes those of their requests that the log lacks. If that fails, the next try has them again.
func (l *Line) proposeWaiters(places []int) {
	var joins []*voter
	var news []ballotbox.Waiter
	for _, index := range slices.Compact(slices.Sorted(slices.Values(places))) {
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
	l.waiters.places = nil
	for i, v := range joins {
		v.logged |= news[i].Lanes
		if v.checked {
			l.callers[v.index].logged |= v.logged // so one who comes and goes cannot fill the log
		}
	}
}
