package check

import (
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
)

// This file says which faults excuse an office. It goes by those that were dealt, and not by what the office says.

const (
	// failover is how many seconds a fault of a minority of its replicas may keep an office from serving.
	failover = 3
	// recovery is how many an office needs after any outage, for its voters to come back and be served.
	recovery = 30
	// largeRecovery is that of a large office, whose voters pause for longer.
	largeRecovery = 45
)

// hinders reports whether a fault can keep a server from its voters or its peers.
func hinders(f history.Fault) bool {
	return !slices.Contains([]scenario.Action{scenario.Skew, scenario.DeclareFailed, scenario.Recover, scenario.LeaveOut}, f.Do)
}

// outBefore reports whether an office had an outage within the time for recovery before some moment.
// The faults may be those of all offices.
func outBefore(s *scenario.Scenario, faults []history.Fault, office int, moment float64) bool {
	own := slices.DeleteFunc(slices.Clone(faults), func(f history.Fault) bool {
		return f.Office != office || !hinders(f) || len(f.Replicas) == 0 || slices.Min(f.Replicas) >= s.Replicas // added doors
	})
	from, hit := moment-recovery, map[int]bool{}
	for _, f := range own {
		if f.From <= moment && f.From+failover >= from {
			return true
		}
		for _, replica := range f.Replicas {
			if f.During(from, moment) {
				hit[replica] = true
			}
		}
	}
	return len(hit) > s.Replicas/2
}

// noteTurnedAway adds the places at which a voter failed to get in at a sound server, so near the
// hard stop that others may still have been pausing then. That is the history's sign of overload. A latecomer
// counts too, since an office cannot know whose dial it drops.
func (t *trial) noteTurnedAway(w *Witness, places map[Place]bool) {
	window := float64(recovery)
	if protocol.Breadth(&t.manifest.Offices[w.Office]).Large {
		window = largeRecovery
	}
	for _, referendum := range w.chosen {
		from := hardStopOf(t.scenario, referendum) - window
		// One who loses the billboard just before her turn may stay away as long.
		awaitedTurn := w.uncalled > max(from, 0) && w.began <= t.scenario.LastCall(referendum)
		if awaitedTurn || slices.ContainsFunc(w.retries, func(r retry) bool { return r.at > from && !t.wasFaulty(r) }) {
			places[Place{w.Office, referendum}] = true
		}
	}
}

// wasFaulty reports whether a retry's server had a fault. Voters go past that one, and outBefore judges the fault.
func (t *trial) wasFaulty(r retry) bool {
	return slices.ContainsFunc(t.Faults[r.server[0]], func(f history.Fault) bool {
		return hinders(f) && f.During(r.at, r.at) && slices.Contains(f.Replicas, r.server[1])
	})
}

func hardStopOf(s *scenario.Scenario, referendum int) float64 {
	return s.Referenda[referendum].Closes + s.Mixing.Overtime
}

// ranOutOfTime reports whether faults left an office no time to serve its line before a hard stop.
func (t *trial) ranOutOfTime(at Place) bool {
	stop := hardStopOf(t.scenario, at.Referendum)
	return outBefore(t.scenario, t.Faults[at.Office], at.Office, stop)
}
