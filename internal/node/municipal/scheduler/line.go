package scheduler

import (
	"slices"
	"sort"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
)

// A line holds the voters who wait for a batch, whatever their lanes. A voter's
// lanes and times must not change while it is in the line.
type line struct {
	voters  []*voter // those who are owed a rerun first, and each kind oldest first
	wanting [federation.MaxLanes]int
	// aside are the slow, who sit out until the first of them is called and then all
	// go together. They hold up one batch in each spell of patience, and not every batch.
	aside []*voter
}

func (l *line) len() int { return len(l.voters) + len(l.aside) }

func (l *line) all() []*voter { return slices.Concat(l.voters, l.aside) }

func (l *line) oldest() (since time.Time, ok bool) {
	for _, v := range slices.Concat(l.voters[:min(len(l.voters), federation.MaxBatch)], l.aside) {
		since = earliest(since, v.since)
	}
	return since, l.len() > 0
}

func (l *line) add(v *voter) {
	if v.allowed(commits) >= timing.Slow && !v.rerun {
		l.aside = append(l.aside, v)
	} else {
		l.insert(v)
	}
}

func (l *line) insert(v *voter) {
	at := sort.Search(len(l.voters), func(i int) bool {
		if other := l.voters[i]; other.rerun == v.rerun {
			return other.since.After(v.since)
		}
		return v.rerun
	})
	l.voters = slices.Insert(l.voters, at, v)
	l.count(v, 1)
}

func (l *line) count(v *voter, change int) {
	for lane := range v.lanes.All() {
		l.wanting[lane] += change
	}
}

// callSlow brings those who sit aside into the line.
func (l *line) callSlow() {
	for _, v := range l.aside {
		l.insert(v)
	}
	l.aside = nil
}

func (l *line) remove(v *voter) {
	if at := slices.Index(l.voters, v); at >= 0 {
		l.voters = slices.Delete(l.voters, at, at+1)
		l.count(v, -1)
	} else if at := slices.Index(l.aside, v); at >= 0 {
		l.aside = slices.Delete(l.aside, at, at+1)
	}
}

// party describes those who want a lane.
func (l *line) party(lane int) (p party) {
	p.waiting = l.wanting[lane]
	for _, v := range l.voters {
		if !v.lanes.Has(lane) {
			continue
		}
		if p.oldest = earliest(p.oldest, v.since); !v.rerun {
			break
		}
		p.reruns++
	}
	return p
}

// cut takes out the first n who want a lane.
func (l *line) cut(lane, n int) (batch []*voter) {
	var passed []*voter
	end := 0
	for ; len(batch) < n; end++ {
		if v := l.voters[end]; v.lanes.Has(lane) {
			batch = append(batch, v)
			l.count(v, -1)
		} else {
			passed = append(passed, v)
		}
	}
	l.voters = slices.Replace(l.voters, 0, end, passed...)
	return batch
}

// earliest returns the earlier time. The zero time stands for never.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
