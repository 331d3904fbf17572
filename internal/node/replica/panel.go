package replica

import (
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/wire"
)

// A panel is what a process knows of its office's witnesses.
type panel struct {
	panelists []panelist
	told      note     // the last that this process made
	term      uint64   // the highest that anybody is known to have claimed
	floor     position // the furthest that a log is known to have come

	restored string // says what this log was found to lack; the replica has then stopped for good
}

// A panelist is one witness.
type panelist struct {
	id       federation.ReplicaID
	answered bool
	known    bool          // it has answered from a memory that it trusts
	counted  position      // the last entry that it knew to count, before this process told it anything
	holds    position      // of this process's notes; zero again once its link breaks
	since    time.Duration // when it last made progress, or had none left to make
}

// quorum is two thirds of the witnesses. Two quorums of nine share three, so two
// witnesses may have forgotten without knowing it.
func (p *panel) quorum() int { return max(1, (2*len(p.panelists)+2)/3) }

func (p *panel) count(counts func(panelist) bool) (n int) {
	for _, s := range p.panelists {
		if counts(s) {
			n++
		}
	}
	return n
}

func (p *panel) known() int { return p.count(func(s panelist) bool { return s.known }) }

// consulted reports whether every quorum has a member that has answered, or
// nobody is left to ask.
func (p *panel) consulted() bool {
	return p.known() > len(p.panelists)-p.quorum() || p.complete()
}

func (p *panel) complete() bool {
	return p.count(func(s panelist) bool { return s.answered }) == len(p.panelists)
}

// held returns the furthest of this process's notes that a quorum has synced.
func (p *panel) held() (furthest position) {
	for _, s := range p.panelists {
		if s.holds.compare(furthest) > 0 && p.count(func(o panelist) bool { return o.holds.compare(s.holds) >= 0 }) >= p.quorum() {
			furthest = s.holds
		}
	}
	return furthest
}

// askWitnesses asks those that have not answered this process yet.
func (r *Replica) askWitnesses() {
	for _, s := range r.panel.panelists {
		if !s.answered {
			r.host.Send(s.id, host.KindWitness, outsideHeader(kindAsk, r.life))
		}
	}
}

// tellWitnesses sends a note that goes further than the last.
func (r *Replica) tellWitnesses(n note) {
	p := &r.panel
	for i := range p.panelists {
		if s := &p.panelists[i]; s.holds == p.told.position {
			s.since = r.host.Now()
		}
	}
	p.told = n
	p.learn(n)
	r.remindWitnesses()
}

// remindWitnesses sends the last note to those that may lack it. While no quorum has
// it, a restored office could go on before it hears of it, and is then stopped only
// by an entry that is known to count. So until then all are told how far that is.
//
// A witness is told nothing before it has answered, since a note replaces what it knows.
func (r *Replica) remindWitnesses() {
	p := &r.panel
	if p.restored != "" {
		return
	}
	if p.told.term == r.consent.term {
		p.told.counted = r.inTerm(min(r.consent.firm, p.told.index))
	}
	r.askWitnesses()
	unheld := p.held() != p.told.position
	for _, s := range p.panelists {
		if s.answered && (unheld || s.holds != p.told.position) {
			r.tell(s.id)
		}
	}
}

func (r *Replica) tell(witness federation.ReplicaID) {
	r.host.Send(witness, host.KindWitness, r.panel.told.append(outsideHeader(kindTell, r.life)))
}

// WitnessDown says that the link to a replica of another office broke. If that is
// a witness, it may come back on another disk, so a leader tells it again.
func (r *Replica) WitnessDown(id federation.ReplicaID) {
	if s := r.panel.panelist(id); s != nil && s.holds != (position{}) {
		s.holds, s.since = position{}, r.host.Now()
	}
}

func (p *panel) panelist(id federation.ReplicaID) *panelist {
	if i := slices.IndexFunc(p.panelists, func(s panelist) bool { return s.id == id }); i >= 0 {
		return &p.panelists[i]
	}
	return nil
}

func (p *panel) isNews(n note) bool {
	return n.term > p.term || n.index > 0 && n.compare(p.floor) > 0
}

func (p *panel) learn(n note) {
	p.term = max(p.term, n.term)
	if n.index > 0 && n.compare(p.floor) > 0 {
		p.floor = n.position
	}
}

func (r *Replica) receiveMemory(from federation.ReplicaID, life uint64, in *wire.Reader) error {
	p, m := &r.panel, readMemory(in)
	s := p.panelist(from)
	if s == nil {
		return errors.New("it is no witness of this office")
	}
	if err := in.Done(); err != nil || life != r.life {
		return err
	}
	rival := m.claim.term > 0 && m.claim.term == p.told.term && m.claim.life != r.life
	for i, n := range []note{m.claim, m.reached} {
		if p.isNews(n) || rival && i == 0 || !s.answered && n.counted > 0 {
			if err := n.checkRemembered(r.signer.Manifest(), r.id.Office); err != nil {
				return err
			}
			p.learn(n)
		}
	}
	if rival { // this process can never have a quorum's word for that term
		p.term = max(p.term, p.told.term+1)
	}
	if !s.answered {
		s.answered, s.counted = true, position{term: m.reached.term, index: m.reached.counted}
		if r.node != nil && !r.noticeRestore() && p.told.term > 0 {
			r.tell(s.id)
		}
	}
	s.known = s.known || m.known
	holds := position{term: m.claim.term}
	if m.reached.term == holds.term {
		holds = m.reached.position
	}
	if m.known && m.claim.life == r.life && holds.compare(s.holds) > 0 && holds.compare(p.told.position) <= 0 {
		s.holds, s.since = holds, r.host.Now()
	}
	if r.recovery != nil {
		r.weighAnswers()
	}
	return nil
}
