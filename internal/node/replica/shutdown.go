package replica

import (
	"hash/fnv"
	"slices"

	"referendum/internal/node/witness"
)

// An office that was stopped whole, in good order, can start without one of its witnesses' offices.
// For that, each process ends its log with the tenures that it knew. See [witness.Panel.FollowsCleanShutdown].

func (l *diskLog) cleanShutdown() witness.CleanShutdown {
	if !l.Rested() {
		return witness.CleanShutdown{}
	}
	digest := fnv.New64a()
	_, _ = digest.Write(l.tenures.append(nil)) // it never fails
	return witness.CleanShutdown{Tenures: digest.Sum64(), Term: l.State().Term, SkippedOffices: l.lists.LatelySkippedOffices()}
}

func (r *Replica) writeCleanShutdown() error {
	if r.recovery != nil || r.superseded {
		return nil
	}
	return r.log.WriteRest(r.tenures.append(nil))
}

// followsCleanShutdown reports whether all disks are of one clean shutdown, and the office has not gone on since.
func (r *Replica) followsCleanShutdown() bool {
	restart := witness.Restart{LogTerm: r.recovery.goal.Term, ClaimedTerm: r.panel.horizon.Term, Remembering: r.panel.those((*panelist).remembers)}
	for _, a := range r.recovery.answers {
		if a == nil {
			return false
		}
		restart.Disks = append(restart.Disks, a.cleanShutdown)
	}
	return r.panel.members.FollowsCleanShutdown(restart)
}

// isWholeRestart reports whether no replica that has answered is sure.
func (r *Replica) isWholeRestart() bool {
	return !slices.ContainsFunc(r.recovery.answers, func(a *answer) bool { return a != nil && a.sure })
}
