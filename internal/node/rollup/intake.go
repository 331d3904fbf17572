package rollup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/boards"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/record"
)

// maxProposals bounds what a replica holds for one slot, of seals and of
// declarations each, so that neither can crowd out the other.
const maxProposals = 2

// holdersWait is how long a declaration is kept while it is not known whether a town is still open. If it were
// kept until their holders came back, it would race with the seal of an office that has come back with them.
const holdersWait = 3 * time.Second

var errAlreadySealed = errors.New("its seal has arrived, so it cannot be recorded as failed")

// A proposal is a checked filling on its way into the log. The replica that
// has it keeps it until its own applied state settles it, so a change of leader
// loses nothing and the child need not notice.
type proposal struct {
	filling     record.Filling
	encoded     []byte
	came, since time.Duration          // here, and to the holders
	proposed    uint64                 // the last term in which this replica, as leader, proposed it
	pushers     []federation.ReplicaID // the child's replicas that wait for an acknowledgement
}

// Peer takes a message of host.KindToParent: a child's seal, or whatever
// another replica of this office passes on to its leader.
func (p *Parent) Peer(from federation.ReplicaID, body []byte) {
	passedOn := from.Office == p.self.Office
	if _, isChild := p.publisher.office().Slot(from.Office); !isChild && !passedOn {
		p.host.Log().Warn("dropped a seal from an office that is no child", "from", p.m.ReplicaName(from))
		return
	}
	f, s, err := p.open(body)
	if err != nil {
		// Nothing is remembered of it, so it cannot block the child's true seal.
		p.host.Log().Warn("refused a seal", "from", p.m.ReplicaName(from), "error", err)
	}
	if s == nil || !passedOn && (f.Seal == nil || f.Seal.Office != from.Office) || p.early(f) {
		return
	}
	if !s.takes(f) {
		if !passedOn {
			p.acknowledge(from, s, f)
		}
		return
	}
	if !passedOn && p.m.CheckFresh(record.PurposeSeal, f.Seal.Statement, p.memo) != nil { // the child signs it anew
		p.host.Log().Warn("refused a seal that a replaced key has signed", "from", p.m.ReplicaName(from))
		return
	}
	if held := p.hold(s, f); held != nil && !passedOn && !slices.Contains(held.pushers, from) {
		held.pushers = append(held.pushers, from)
	}
}

// Declare implements public.Source.
func (p *Parent) Declare(text []byte) error {
	d, err := record.OpenDeclaration(p.m, text)
	if err != nil {
		return err
	}
	f := record.Filling{Declaration: d}
	s, err := p.slot(f)
	unseated := p.CheckSeated(&d.Document)
	switch closes := p.Closes(d.Office, d.Referendum); {
	case err != nil:
		return err
	case !p.status.Ready:
		return api.ErrNotReady
	case s.filling.Seal != nil:
		return fmt.Errorf("%s: %w", p.m.Offices[d.Office].ID, errAlreadySealed)
	case s.filling.Declaration != nil:
		return nil
	case unseated != nil:
		return boards.Refusal(unseated, api.ErrRefused)
	case p.early(f) && p.host.Wall().Before(closes):
		return d.TooEarly(p.m, closes)
	case p.early(f): // this replica's clock is fast, or it has not heard the others'
		return api.ErrNotReady
	}
	switch atWork, known := p.AtWork(d); {
	case atWork && p.log.HasUnapplied(): // a refusal is final, and one of those entries may record the failure
		return fmt.Errorf("%w: %s is running, but this office's log has entries that do not count yet", api.ErrNotReady, p.m.Offices[d.Office].ID)
	case atWork:
		return d.InOvertime(p.m)
	case p.hold(s, f) == nil:
		return api.ErrBusy
	case !known:
		return fmt.Errorf("%w: %s has yet to say whether it is still at work, by itself or through its keepers (%s)",
			api.ErrNotReady, p.m.Offices[d.Office].ID, p.idsOf(p.m.KeeperOffices(d.Office)))
	}
	if towns := p.MayBeOpen(d); towns != nil {
		return p.errMayBeOpen(d, towns)
	}
	return nil
}

func (p *Parent) idsOf(offices []int) string {
	var ids []string
	for _, office := range offices {
		ids = append(ids, p.m.Offices[office].ID)
	}
	return strings.Join(ids, ", ")
}

func (p *Parent) errMayBeOpen(d *record.Declaration, towns []int) error {
	town := p.m.Offices[towns[0]].ID
	if len(towns) > 1 {
		town = fmt.Sprintf("%s (the first of %d such towns)", town, len(towns))
	}
	return fmt.Errorf("%w: %s may be open by an extension, and too few of its holders (%s) say that it is not. Have them started, or wait until %s. "+
		"If it was ordered to stay open, that can hold this up until the order's time",
		api.ErrNotReady, town, p.idsOf(p.m.Recorders(towns[0])), record.LastExtension(p.m, d.Referendum).Format(time.RFC3339))
}

func (p *Parent) isUnseated(f record.Filling) bool {
	return f.Declaration != nil && p.CheckSeated(&f.Declaration.Document) != nil
}

// DropUnseated forgets the declarations on their way into the log that a replaced key has signed.
func (p *Parent) DropUnseated() {
	for _, s := range p.busy {
		s.proposals = slices.DeleteFunc(s.proposals, func(held *proposal) bool { return p.isUnseated(held.filling) })
	}
}

func (p *Parent) hasLapsed(held *proposal) bool {
	d := held.filling.Declaration
	if d == nil {
		return false
	}
	atWork, known := p.AtWork(d)
	if !known { // the holders are asked only afterwards
		held.since = p.host.Now()
	}
	return atWork || p.host.Now() >= held.came+record.DeclarationLife || p.host.Now() >= held.since+holdersWait && p.MayBeOpen(d) != nil
}

// hold returns the slot's proposal of f, and sends it off if it is new. It
// returns nil if there is no room.
func (p *Parent) hold(s *slot, f record.Filling) *proposal {
	if p.isUnseated(f) { // or it would stand in the way of the same declaration with good signatures
		return nil
	}
	alike := 0
	for _, held := range s.proposals {
		if held.filling.Hash() == f.Hash() {
			return held
		}
		if (held.filling.Seal == nil) == (f.Seal == nil) {
			alike++
		}
	}
	if alike == maxProposals {
		return nil
	}
	if !slices.Contains(p.busy, s) {
		p.busy = append(p.busy, s)
	}
	held := &proposal{filling: f, encoded: encodeFilling(f), came: p.host.Now(), since: p.host.Now()}
	s.proposals = append(s.proposals, held)
	p.forward(held)
	p.resendLater()
	return held
}

// forward proposes at the leader, and elsewhere passes on to the leader.
func (p *Parent) forward(held *proposal) {
	switch leader := p.status.Leader; {
	case !p.status.Ready || leader == replica.NoLeader:
	case leader != p.self.Replica:
		p.host.Send(federation.ReplicaID{Office: p.self.Office, Replica: leader}, host.KindToParent, held.encoded)
	case held.proposed == p.status.Term:
		// A leader keeps its entry for as long as it keeps its term.
	case p.due(held.filling):
		if entry := p.entryOf(held); entry != nil && p.log.Propose(entry) == nil {
			held.proposed = p.status.Term
		}
	}
}

// entryOf returns nil for a declaration whose stamp has yet to come.
func (p *Parent) entryOf(held *proposal) []byte {
	if held.filling.Declaration == nil {
		return held.encoded
	}
	d := *held.filling.Declaration
	stamped, ready := p.Stamp(&d.Document, p.Resend)
	if !ready {
		return nil
	}
	d.Document = stamped
	return p.WithClearance(&d, encodeFilling(record.Filling{Declaration: &d}))
}

// due keeps a declaration out of the log until a majority's clocks have passed
// the close, so that one fast clock cannot write off an office that is open. Nor may
// that office be in its overtime, or any town beneath be serving an extension of which this office has not heard.
func (p *Parent) due(f record.Filling) bool {
	if f.Declaration == nil {
		return true
	}
	now, known := p.log.Clock()
	if !known || now.Before(p.Closes(f.Declaration.Office, f.Declaration.Referendum)) {
		return false
	}
	atWork, heard := p.AtWork(f.Declaration)
	return heard && !atWork && p.MayBeOpen(f.Declaration) == nil
}

// early reports whether a filling is a declaration whose office is open, as far as a majority's
// clocks are known. It is never kept: once due, it would race with the seal of an office that works.
func (p *Parent) early(f record.Filling) bool {
	if f.Declaration == nil {
		return false
	}
	now, known := p.log.Clock()
	if !known {
		now = p.log.LastAgreed()
	}
	return now.Before(p.Closes(f.Declaration.Office, f.Declaration.Referendum))
}

// settle drops the proposals that can no longer change the slot.
func (p *Parent) settle(s *slot) {
	s.proposals = slices.DeleteFunc(s.proposals, func(held *proposal) bool {
		if s.takes(held.filling) {
			return false
		}
		for _, pusher := range held.pushers {
			p.acknowledge(pusher, s, held.filling)
		}
		return true
	})
}

func (p *Parent) acknowledge(to federation.ReplicaID, s *slot, f record.Filling) {
	if p.status.Ready {
		p.host.Send(to, host.KindToChild, ack{f.Seal.Referendum, f.Seal.Hash, s.filling.Hash() == f.Seal.Hash}.encode())
	}
}

// Resend sends off again all that is on its way into the log.
func (p *Parent) Resend() {
	p.busy = slices.DeleteFunc(p.busy, func(s *slot) bool { return len(s.proposals) == 0 })
	for _, s := range p.busy {
		s.proposals = slices.DeleteFunc(s.proposals, func(held *proposal) bool { return p.early(held.filling) || p.hasLapsed(held) })
		for _, held := range s.proposals {
			p.forward(held)
		}
	}
}

func (p *Parent) resendLater() {
	if p.resending || len(p.busy) == 0 {
		return
	}
	p.resending = true
	p.host.After(resendEvery, func() {
		p.resending = false
		p.Resend()
		p.resendLater()
	})
}
