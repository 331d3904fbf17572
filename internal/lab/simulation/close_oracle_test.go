package simulation_test

// This file judges a random close by what really happened in it, and takes no excuse from the seal.
// A voter is owed a question if it began by last call and stayed, or left only as it was told to.
//
//  1. Fewer than a floor of those who are owed it go unserved.
//  2. None of them was there, and owed it already, when its last issued run began.
//  3. The log lists each of them as not served, and no honest latecomer but one whose lodgement it held.
//  4. The seal calls voters uncounted only if an outage reached the hard stop. Only that excuses 1 to 3.
//  5. None of them was told that voting had closed, or was given a time after last call.
//  6. Nobody who began after the closing time votes, unless an outage covered last call and it lied.
//  7. Under lodging, none who is owed it goes unserved if its lane has reached the floor, and nobody is given a time.

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/voter"
)

// A standing is what a question owes one voter.
type standing int

const (
	owed standing = iota
	// doubtful voters may be served or listed, and need not be.
	doubtful
	// latecomers may be served if a batch forms before the closing time.
	latecomer
)

// judge returns the breaches of all questions, each with its number of voters and the first of them.
func (e *evening) judge() (breaches []string) {
	for q := range e.Questions {
		found := e.breachesOf(q)
		for _, kind := range slices.Sorted(maps.Keys(found)) {
			breaches = append(breaches, fmt.Sprintf("q%d:%s=%d(voter %d)", q, kind, len(found[kind]), found[kind][0]))
		}
	}
	return breaches
}

func (e *evening) breachesOf(q int) map[string][]int {
	found, listed := map[string][]int{}, must.Get(e.NotServed(leaf, q))
	uncounted, stopped := e.Seal(leaf, q).Uncounted > 0, slices.Contains(e.Faults, "down-until-stop")
	var unserved []int
	for _, p := range e.people {
		breach := func(kind string, is bool) {
			if is {
				found[kind] = append(found[kind], p.Number)
			}
		}
		_, wants := p.Choices[q]
		result, isListed := p.resultOf(q), listed[p.Credential.Public()]
		refusal, _ := errors.AsType[protocol.Refusal](result.Err)
		breach("sent-home", p.visit != p.began)
		switch standing := e.standingOf(p, q); {
		case result.State == voter.Saved:
			breach("latecomer-served", p.began > e.closes(q)+sec && (!p.lies || !e.blind(q)))
		case !wants || standing == latecomer:
			breach("overcounted", isListed && result.Receipt == nil)
		case standing == owed:
			unserved = append(unserved, p.Number)
			breach("unserved", e.Seal(leaf, q).Tokens > 0 && !stopped)
			breach("left-behind", e.wasThereForLastRun(p, q) && !stopped)
			breach("in-no-count", !isListed && (!stopped || !uncounted))
			breach("told-closed", refusal.Code == protocol.Closed)
			breach("sent-past-last-call", p.sentPast[q])
		}
	}
	if len(unserved) >= e.mixing.Floor && !stopped {
		found["floor-unserved"] = unserved
	}
	if uncounted && !stopped {
		found["false-uncounted"] = []int{0}
	}
	return found
}

// wasThereForLastRun reports whether a voter was there, and was owed a question, when its last issued run
// began. One whom only a later extension made punctual was a latecomer then.
func (e *evening) wasThereForLastRun(p *resident, q int) bool {
	wasLate := q == 0 && e.lastRun[q] < e.extended && p.began > e.Day
	return p.visit+sec+5*p.RoundTrip < e.lastRun[q] && !wasLate
}

func (p *resident) resultOf(q int) voter.Result {
	if i := slices.IndexFunc(p.Results, func(r voter.Result) bool { return r.Referendum == q }); i >= 0 {
		return p.Results[i]
	}
	return voter.Result{}
}

func (e *evening) standingOf(p *resident, q int) standing {
	switch lastCall := e.lastCall(q); {
	case p.lies:
		return doubtful
	case p.began > lastCall+sec+p.RoundTrip:
		return latecomer
	case p.began > lastCall || p.quits || p.Offence != 0 || e.unseen(p, q):
		return doubtful
	case q == 0 && p.refused[q] > 0 && p.refused[q] < e.extended+p.RoundTrip:
		return doubtful // it was rightly sent away before the extension
	}
	return owed
}

// blind reports whether an outage, or the way back from it, covered a question's last call and the
// moments in which punctual voters join. The office then has only a voter's word for when it began.
func (e *evening) blind(q int) bool {
	const joining, wayBack = 8 * sec, 45 * sec
	return slices.ContainsFunc(e.outages, func(o outage) bool {
		return o.from < e.lastCall(q)+joining && o.to+wayBack > e.lastCall(q)
	})
}

// unseen reports whether a voter was kept out until the closing time by an outage of which the office could
// know nothing. No office can tell that from an empty town. Only a voter who was kept out can tell it of one.
func (e *evening) unseen(p *resident, q int) bool {
	return slices.ContainsFunc(e.outages, func(o outage) bool {
		gotIn := func(w *resident) bool {
			return slices.ContainsFunc(w.joins, func(at time.Duration) bool { return at > o.to && at < e.closes(q) })
		}
		tells := func(w *resident) bool { return w.visit < o.to && gotIn(w) }
		return o.traceless && p.visit+3*p.RoundTrip > o.from && !gotIn(p) && !slices.ContainsFunc(e.people, tells)
	})
}
