package replica

import (
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/wire"
)

// A panel is what a process knows of its office's witnesses.
type panel struct {
	offices   []int
	panelists []panelist
	told      note             // the last that this process made
	term      uint64           // the highest that anybody is known to have claimed
	floor     disklog.Position // the furthest that a log is known to have come
	fence     uint64           // the last term whose claim is known to be one

	freshClock bool   // a witness has answered since the office's time was last borne out
	restored   string // says what this log was found to lack; the replica has then stopped for good
}

// A panelist is one witness.
type panelist struct {
	id       federation.ReplicaID
	office   int // its place among the panel's
	place    int // and its own
	answered bool
	known    bool             // it has answered from a memory that it trusts
	counted  disklog.Position // the last entry that it knew to count, before this process told it anything
	holds    disklog.Position // of this process's notes; zero again once its link breaks

	heardAt time.Duration
	origin  time.Time     // of its clock, by the answer heard then
	latest  time.Time     // the same, had that answer taken all of the round trip
	owes    bool          // an answer
	since   time.Duration // when it began to
	askedAt time.Duration // when it was last sent anything
	broken  bool          // its link, since it was last heard
}

// newPanel puts the parent last, where it breaks a tie.
func newPanel(m *federation.Manifest, office int) panel {
	p := panel{offices: m.WitnessOffices(office)}
	if i := slices.Index(p.offices, m.Offices[office].Parent); i >= 0 {
		p.offices = append(slices.Delete(p.offices, i, i+1), m.Offices[office].Parent)
	}
	for place, id := range m.Witnesses(office) {
		p.panelists = append(p.panelists, panelist{id: id, place: place, office: slices.Index(p.offices, id.Office)})
	}
	return p
}

func (p *panel) count(counts func(panelist) bool) (n int) {
	for _, s := range p.panelists {
		if counts(s) {
			n++
		}
	}
	return n
}

// answersWithin returns a test of whether a witness has kept this process waiting for less than a limit.
func (r *Replica) answersWithin(limit time.Duration) func(panelist) bool {
	now := r.host.Now()
	return func(s panelist) bool { return !s.owes || now-s.since < limit }
}

// sendWitness ends a message with the steady clock, which the answer echoes.
func (r *Replica) sendWitness(s *panelist, message []byte) {
	if !s.owes {
		s.owes, s.since = true, r.host.Now()
	}
	s.askedAt = r.host.Now()
	r.host.Send(s.id, host.KindWitness, wire.AppendU64(message, uint64(s.askedAt)))
}

func (r *Replica) ask(s *panelist) { r.sendWitness(s, outsideHeader(kindAsk, r.life)) }

func (r *Replica) tell(s *panelist) {
	kind, told := kindTell, r.panel.told
	if told.Index == 0 && told.Term == r.consent.term && r.consent.fence {
		kind = kindFence
	}
	r.sendWitness(s, told.append(outsideHeader(kind, r.life)))
}

// askWitnesses asks those that owe an answer, or have never given this process one.
func (r *Replica) askWitnesses() {
	for i, s := range r.panel.panelists {
		if !s.answered || s.owes {
			r.ask(&r.panel.panelists[i])
		}
	}
}

// tellWitnesses sends a note that goes further than the last.
func (r *Replica) tellWitnesses(n note) {
	r.panel.told, r.pace.unhurried = n, 0
	r.panel.learn(n)
	r.remindWitnesses()
}

// remindWitnesses sends the last note to those that may lack it.
//
// A witness is told nothing before it has answered, since a note replaces what it knows.
func (r *Replica) remindWitnesses() {
	p := &r.panel
	if p.restored != "" {
		return
	}
	if p.told.Term == r.consent.term {
		p.told.counted = r.inTerm(min(r.consent.firm, p.told.Index))
	}
	for i := range p.panelists {
		switch s := &p.panelists[i]; {
		case s.answered && s.holds != p.told.Position:
			r.tell(s)
		case !s.answered || s.owes:
			r.ask(s)
		}
	}
}

// callWitnesses asks those that have not been sent anything for a while.
func (r *Replica) callWitnesses(after time.Duration) {
	for i, s := range r.panel.panelists {
		if r.host.Now()-s.askedAt >= after {
			r.ask(&r.panel.panelists[i])
		}
	}
}

// WitnessDown says that the link to a replica of another office broke. If that is
// a witness, it may come back on another disk, so a leader tells it again.
func (r *Replica) WitnessDown(id federation.ReplicaID) {
	if s := r.panel.panelist(id); s != nil {
		s.holds, s.broken = disklog.Position{}, true
	}
}

func (p *panel) panelist(id federation.ReplicaID) *panelist {
	if i := slices.IndexFunc(p.panelists, func(s panelist) bool { return s.id == id }); i >= 0 {
		return &p.panelists[i]
	}
	return nil
}

func (p *panel) isNews(n note) bool {
	return n.Term > p.term || n.Index > 0 && n.Compare(p.floor) > 0
}

func (p *panel) learn(n note) {
	p.term = max(p.term, n.Term)
	if n.Index > 0 && n.Compare(p.floor) > 0 {
		p.floor = n.Position
	}
}

func (r *Replica) receiveMemory(from federation.ReplicaID, life uint64, in *wire.Reader) error {
	p, m, origin, echo := &r.panel, readMemory(in), readClock(in, r.host.Now()), time.Duration(in.U64())
	s := p.panelist(from)
	if s == nil {
		return errors.New("it is no witness of this office")
	}
	if err := in.Done(); err != nil || life != r.life {
		return err
	}
	rival := m.claim.Term > 0 && m.claim.Term == p.told.Term && m.claim.life != r.life
	for i, n := range []note{m.claim, m.reached} {
		if p.isNews(n) || rival && i == 0 || !s.answered && n.counted > 0 {
			if err := n.checkRemembered(r.signer.Manifest(), r.id.Office); err != nil {
				return err
			}
			p.learn(n)
		}
	}
	if rival { // this process can never have a quorum's word for that term
		p.term = max(p.term, p.told.Term+1)
	}
	p.fence = max(p.fence, min(m.fence, p.term))
	s.heardAt, s.origin, s.owes, s.broken = r.host.Now(), origin, false, false
	s.latest, p.freshClock = origin.Add(max(s.heardAt-echo, 0)), true
	if !s.answered {
		s.answered, s.counted = true, disklog.Position{Term: m.reached.Term, Index: m.reached.counted}
		if r.node != nil && !r.noticeRestore() && p.told.Term > 0 {
			r.tell(s)
		}
	}
	s.known = s.known || m.known
	holds := disklog.Position{Term: m.claim.Term}
	if m.reached.Term == holds.Term {
		holds = m.reached.Position
	}
	if m.claim.life == r.life && holds.Compare(s.holds) > 0 && holds.Compare(p.told.Position) <= 0 {
		s.holds = holds
	}
	if r.recovery != nil {
		r.weighAnswers()
	}
	return nil
}
