package line

import (
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// This file has the final batch wait for two things that only a web page does: it reloads, and it
// connects its votes one after another. Both rest on a join's word, so neither puts off the time
// at which everyone has been heard, and each credential is believed only a few times.

type pages struct {
	housemateBy time.Duration // when the next vote of a shared page will have joined
	reloads     map[int]int   // how often each place on the roll has been waited for
	housemates  map[int]int   // and how often it has had others waited for
}

// believes reports whether a wait for a voter's page may reach a last call that the voter made, and counts it.
func (l *Line) believes(v *voter, wait time.Duration, times map[int]int) bool {
	owed := l.inTime(v) &^ l.Box.Settled(v.index)
	if owed == 0 || l.firstLastCall(owed).Sub(l.now()) > wait || times[v.index] == mostExcuses {
		return false
	}
	times[v.index]++
	return true
}

// awaitReload takes the goodbye of a page for a reload. A voter who is seated is awaited once its run lets it go.
func (l *Line) awaitReload(v *voter) {
	wait := timing.Reload(v.pace.RoundTrip)
	if !v.page || !v.quit || l.present[v.index] != v || !l.believes(v, wait, l.pages.reloads) {
		return
	}
	if v.reloadBy = l.Host.Now() + wait; v.state == waiting || v.state == asked {
		l.await(v, wait)
	}
}

// awaitHousemate notes that another vote may be behind one that has been admitted. The office's way
// back allows for the first of a page, and each allows for the next.
func (l *Line) awaitHousemate(v *voter) {
	wait := timing.Housemate(v.pace.RoundTrip, l.breadth())
	if v.shared && l.present[v.index] == v && l.believes(v, wait, l.pages.housemates) {
		l.pages.housemateBy = max(l.pages.housemateBy, l.Host.Now()+wait)
	}
}

// awaitsHousemate returns the lanes that wait for one, who may want any.
func (l *Line) awaitsHousemate() federation.Lanes {
	wait := l.pages.housemateBy - l.Host.Now()
	if wait <= 0 {
		return 0
	}
	l.wakeIn(wait)
	return l.hours.called
}
