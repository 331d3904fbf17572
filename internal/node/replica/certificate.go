package replica

import (
	"referendum/internal/base/smallset"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
)

// certified says how far this replica knows for itself that its log counts. Raft hears of no commit beyond that.
type certified struct {
	keeping.Certificate
	// ahead is the first certificate that has come before its entries. Later ones do
	// not replace it, or a follower that is always a little behind would never reach one.
	ahead *keeping.Certificate
}

// countedIndex returns the last entry that is known to count.
func (r *Replica) countedIndex() uint64 { return max(r.applied, r.certified.Head.Index) }

// certify has a leader find out how far its entries count, and make the certificate of that.
func (r *Replica) certify() {
	for _, path := range []func() (keeping.Certificate, bool){r.lightCertificate, r.strictCertificate} {
		if c, ok := path(); ok {
			r.certified.Certificate, r.consent.keptIndex = c, c.Head.Index
		}
	}
}

// lastWritten returns the last entry of this leader's term that is written, by the keepers' reports.
func (r *Replica) lastWritten(d keeping.Depth) uint64 {
	holds := make([]disklog.Position, 0, smallset.Capacity)
	for _, s := range r.panel.panelists {
		holds = append(holds, r.reported(s))
	}
	return r.rule().LastWritten(r.consent.term, holds, d)
}

// lightCertificate is for what every replica has synced. That outlasts any one old disk, so a shallow note is enough.
func (r *Replica) lightCertificate() (c keeping.Certificate, ok bool) {
	index := min(r.signedByAll(), r.lastWritten(keeping.Shallow))
	if r.waived() != 0 && !r.panel.members.Certifies(r.log.lists, r.reporters(r.log.head(index).Position), 0) {
		c.Waiver, index = r.waivers.got, min(index, r.waivers.got.Index)
	}
	if index <= r.consent.keptIndex {
		return c, false
	}
	for peer := range r.peers {
		if !r.isPeer(peer) {
			continue
		}
		ack, ok := r.firstAck(peer, index)
		if !ok {
			return c, false
		}
		c.Acks = append(c.Acks, ack)
	}
	c.Head, c.Incarnation = r.log.head(index), r.incarnation
	if !r.addReports(&c) {
		return c, false
	}
	c.Word = keeping.SignCounted(r.signer, c.Head)
	return c, true
}

// addReports adds the keepers' reports to a light certificate.
func (r *Replica) addReports(c *keeping.Certificate) bool {
	waived := c.Waiver.Offices & r.waived()
	needed, ok := r.fewestReports(r.reporters(c.Head.Position), func(keepers smallset.Set) bool {
		return r.panel.members.Certifies(r.log.lists, keepers, waived)
	})
	c.Reports = r.reportsOf(needed)
	return ok
}

// reporters returns the keepers that hold one of this leader's entries, and have signed for it.
func (r *Replica) reporters(entry disklog.Position) smallset.Set {
	return r.panel.those(func(s *panelist) bool { return r.reported(s).Compare(entry) >= 0 })
}

// strictCertificate is for what only a majority has synced.
func (r *Replica) strictCertificate() (c keeping.Certificate, ok bool) {
	index := r.lastWritten(keeping.Deep)
	if index <= r.consent.keptIndex {
		return c, false
	}
	c.Head = r.log.head(index)
	rule := r.rule()
	needed, ok := r.fewestReports(r.reporters(c.Head.Position), func(keepers smallset.Set) bool { return rule.IsWritten(keepers, keeping.Deep) })
	c.Reports = r.reportsOf(needed)
	return c, ok
}

// reported returns the last of this leader's entries that a keeper holds and has signed for.
func (r *Replica) reported(s *panelist) disklog.Position {
	switch {
	case s.report.Term != r.consent.term || !r.log.has(s.report.Head):
		return disklog.Position{}
	case s.holds.Compare(s.report.Head.Position) < 0:
		return s.holds
	default:
		return s.report.Head.Position
	}
}

// believe takes a certificate that shows more of this log to count.
func (r *Replica) believe(c keeping.Certificate, firstHand smallset.Set) {
	if c.Head.Index > r.certified.Head.Index && r.judge().CheckCertificate(r.log.view(), c, firstHand) == nil {
		r.certified.Certificate = c
	}
}

// takeCertificate checks one that a peer has sent with a message of Raft, or keeps it until its entries have come.
func (r *Replica) takeCertificate(from int, c keeping.Certificate) {
	if c.Reach() > r.log.History().Last().Index {
		if ahead := r.certified.ahead; ahead == nil || ahead.Head.Term != c.Head.Term {
			r.certified.ahead = &c
		}
		return
	}
	// The link vouches for a leader's word. This replica's own is true if it has the entries before it votes again.
	leader, _ := r.log.leaders.Of(c.Head.Term)
	r.believe(c, smallset.Set(0).With(from, from == leader).With(r.id.Replica, r.log.State().Term == c.Head.Term))
}

// catchUpWithCertificate checks the one that came early, once it can, and reports whether more entries then count.
func (r *Replica) catchUpWithCertificate() bool {
	c, before := r.certified.ahead, r.countedIndex()
	if c == nil {
		return false
	}
	if r.handleReady(); c.Reach() <= r.log.History().Last().Index {
		r.certified.ahead = nil
		r.believe(*c, 0)
	}
	return r.countedIndex() > before
}
