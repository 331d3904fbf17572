package line

import "referendum/internal/timing"

// This file keeps a replica's stop from costing its voters more than a new connection.

// Leave has the line begin nothing more, since its replica is about to stop. It reports whether all that
// it has begun has ended. Whoever is then still waiting loses only a connection, and joins the next leader.
func (l *Line) Leave() (done bool) {
	l.leaving = true
	for _, v := range l.stays {
		if v.state != waiting && v.state != answered && v.state != gone {
			return false
		}
	}
	return len(l.batches) == 0
}

// wasHandedOver reports whether a voter comes straight from the last leader. The doors may not have told of that change yet.
func (l *Line) wasHandedOver(v *voter) bool {
	began, elected := v.joined-v.waited, l.blackout.elected
	return began < elected && v.joined < elected+timing.Grace
}

// keepPlace lets a voter whose door has gone keep the patience that it has spent.
func (l *Line) keepPlace(v *voter) {
	if v.state == waiting {
		l.pastOf(v).since = v.since
	}
}
