package replica

import (
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/witness"
	"referendum/wire"
)

// A panel is what a process knows of its office's witnesses.
type panel struct {
	offices   []int         // their indexes in the manifest
	members   witness.Panel // of each of those offices
	panelists []panelist
	told      witness.Note // the last that this process made
	horizon   witness.Horizon

	freshClock bool // a witness has answered since the office's time was last borne out
}

// A panelist is one witness.
type panelist struct {
	id       federation.ReplicaID
	office   int // its place among the panel's
	place    int // and its own
	answered bool
	known    bool             // it has answered from a memory that it trusts
	holds    disklog.Position // of this process's notes; zero again once its link breaks
	report   heardReport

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
	p.members = make(witness.Panel, len(p.offices))
	for place, id := range m.Witnesses(office) {
		s := panelist{id: id, place: place, office: slices.Index(p.offices, id.Office)}
		p.panelists = append(p.panelists, s)
		p.members[s.office] = p.members[s.office].With(place, true)
	}
	return p
}

// those returns the witnesses that pass a test.
func (p *panel) those(test func(panelist) bool) (witnesses smallset.Set) {
	for place := range p.panelists {
		witnesses = witnesses.With(place, test(p.panelists[place]))
	}
	return witnesses
}

func (s panelist) hasAnswered() bool { return s.answered }
func (s panelist) remembers() bool   { return s.answered && s.known }
func (s panelist) isBlank() bool     { return s.answered && !s.known }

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

func (r *Replica) ask(s *panelist) { r.sendWitness(s, outsideHeader(kindAsk, r.incarnation)) }

func (r *Replica) tell(s *panelist) {
	kind, told := kindTell, r.panel.told
	if told.IsClaim() && told.Term == r.consent.term && r.consent.basis == witness.Fence {
		kind = kindFence
	}
	r.sendWitness(s, told.Append(outsideHeader(kind, r.incarnation)))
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
func (r *Replica) tellWitnesses(n witness.Note) {
	r.panel.told, r.pace.unhurried = n, 0
	r.panel.horizon = r.panel.horizon.With(n)
	r.remindWitnesses()
}

// remindWitnesses sends the last note to those that may lack it.
//
// A witness is told nothing before it has answered, since a note replaces what it knows.
func (r *Replica) remindWitnesses() {
	p := &r.panel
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

// learnFrom widens the horizon by a witness's memory. It checks the signatures of each note that will be acted on.
func (r *Replica) learnFrom(m witness.Memory) error {
	p := &r.panel
	hasRival := m.HasRival(p.told.Term, r.incarnation)
	for i, n := range []witness.Note{m.Claim, m.Reached} {
		widened := p.horizon.With(n)
		isRivalsClaim := hasRival && i == 0
		if widened != p.horizon || isRivalsClaim {
			if err := r.checker().CheckRemembered(n); err != nil {
				return err
			}
			p.horizon = widened
		}
	}
	if hasRival { // this witness will never hold a note of this process in that term
		p.horizon.Term = max(p.horizon.Term, p.told.Term+1)
	}
	p.horizon = p.horizon.WithFence(m.Fence)
	return nil
}

func (r *Replica) receiveMemory(from federation.ReplicaID, incarnation uint64, in *wire.Reader) error {
	p, m, origin, echo := &r.panel, witness.ReadMemory(in), readClock(in, r.host.Now()), time.Duration(in.U64())
	s := p.panelist(from)
	if s == nil {
		return errors.New("it is no witness of this office")
	}
	if err := in.Done(); err != nil || incarnation != r.incarnation {
		return err
	}
	if err := r.learnFrom(m); err != nil {
		return err
	}
	s.heardAt, s.origin, s.owes, s.broken = r.host.Now(), origin, false, false
	s.latest, p.freshClock = origin.Add(max(s.heardAt-echo, 0)), true
	if !s.answered {
		s.answered = true
		if r.node != nil && p.told.Term > 0 {
			r.tell(s)
		}
	}
	s.known = s.known || m.Known
	// Answers may come out of order, and no witness can hold more than it was told.
	if holds := m.HeldFor(r.incarnation); holds.Compare(s.holds) > 0 && holds.Compare(p.told.Position) <= 0 {
		s.holds = holds
	}
	if r.recovery != nil {
		r.weighAnswers()
	}
	return nil
}
