package replica

import (
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/timing"
)

// The officials can order their office to do without a keeper that is gone for good.
//
// A leader that has the order leaves that keeper out by a list, even if it is then without more than half.
// That is an entry like any other, so a mistaken order loses nothing, and a keeper that comes back is taken back.
//
// An office that cannot start has no leader. If all its replicas are there, each that has the order skips that keeper in its reading.
// That loses an entry only if the office's own disks have lost it too, and that keeper alone held it.

// orderLasts is how long a replica goes by an order. Its sender repeats it until it is carried out,
// and the log has the list from then on. So no order is stored.
const orderLasts = time.Minute

// orders says until when a replica has an order, for each keeper office by its place in the panel.
type orders [federation.MaxKeepers]time.Duration

func (o *orders) inForce(now time.Duration) (offices smallset.Set) {
	for office, until := range o {
		offices = offices.With(office, now < until)
	}
	return offices
}

// The reasons why a keeper is not left out.
var (
	ErrNoSuchKeeper  = errors.New("that office is no keeper of this one")
	ErrKeeperIsThere = errors.New("that keeper answers and has its copy, and this office is at work, so it needs no order")
	ErrOtherOccasion = errors.New("this replica has restarted or lost its leader since the order was signed, so it must be signed anew")
	ErrLastKeeper    = errors.New("that is the last keeper that this office has left")
)

// Occasion returns the number that an order must name. Nobody can foresee that of a later process, and every restore starts one.
func (r *Replica) Occasion() uint64 { return r.incarnation + r.pastOccasions }

// endOccasionWithLeader is called before the status changes. An order has done its work once
// a leader's entries count, so whatever befalls the office after that leader is another occasion.
func (r *Replica) endOccasionWithLeader(next Status) {
	was := r.status
	wasAtWork := was.Leader != NoLeader && r.appliedTerm == was.Term
	if wasAtWork && (next.Leader != was.Leader || next.Term != was.Term) {
		r.orders = orders{}
		r.pastOccasions++
	}
}

// LeaveOut takes the officials' order to do without a keeper office, given by its index
// in the manifest. It works in any state, and reports whether the log now leaves that keeper out.
func (r *Replica) LeaveOut(keeper int, occasion uint64) (done bool, _ error) {
	office := slices.Index(r.panel.offices, keeper)
	if office < 0 {
		return false, ErrNoSuchKeeper
	}
	out := r.log.lists.UpTo(r.applied).LeftOut().InBoth.Offices
	// A keeper is there if it has answered since the order last came.
	isRepeated, lastCame := r.orders.inForce(r.host.Now()).Has(office), r.orders[office]-orderLasts
	isThere := func(s *panelist) bool { return isRepeated && s.remembers() && s.heardAt > lastCame && r.inReach(s) }
	switch {
	case r.status.Leading && out.Has(office):
		return true, nil
	case occasion != r.Occasion():
		return false, ErrOtherOccasion
	case r.status.Leading && r.panel.hasMajorityIn(office, r.panel.those(isThere)):
		return false, ErrKeeperIsThere
	case r.log.lists.LeftOut().InBoth.Offices.With(office, true).Len() == len(r.panel.offices):
		return false, ErrLastKeeper
	}
	r.guard(func() {
		r.orders[office] = r.host.Now() + orderLasts
		r.callWitnesses(timing.PeerDoubt) // an idle leader may not know that the keeper is gone
	})
	return false, nil
}

// skipped returns the keeper offices that this replica has been ordered to do without. One that is there after
// all has first had time to answer, and whatever it knows of is fetched.
func (r *Replica) skipped() smallset.Set {
	now := r.host.Now()
	offices := r.orders.inForce(now)
	if offices == 0 || now-r.openedAt < overdue {
		return 0
	}
	// No order outweighs a keeper that is known to have more, even if it has yet to give that.
	for _, s := range r.panel.panelists {
		if s.kept.Compare(r.log.History().Last()) > 0 && !s.broken && now-s.heardAt < orderLasts {
			offices = offices.With(s.office, false)
		}
	}
	return offices
}
