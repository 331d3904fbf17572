package office

import (
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/coordinator"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/municipal/gateway"
	"referendum/internal/node/pledge"
	"referendum/internal/node/replica"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

// municipal is the part of a Node that takes votes. It is the replica's state
// machine, and passes what each entry changed to whoever waits for it.
type municipal struct {
	node        *Node
	roll        *federation.Roll
	box         *ballotbox.Box
	door        *door.Door
	outbox      door.Outbox
	gateway     *gateway.Gateway
	news        *news
	pledges     *pledge.Book
	coordinator *coordinator.Coordinator // nil unless this replica leads
	early       []earlyNote
	logs        map[int]*record.SealedLog

	ready   bool
	aside   bool
	leader  int
	term    uint64
	logTerm uint64 // of the last entry applied
	changed bool   // the replica has called in since the last flush
}

// An earlyNote came in this term before the coordinator began. Followers know of
// a leader, and send it joins, a sync or more before it has applied its first entry.
type earlyNote struct {
	from int
	door.Note
}

func newMunicipal(n *Node, c Config) (*municipal, error) {
	m := &municipal{
		node: n, roll: c.Roll, box: ballotbox.New(c.Manifest, c.ID.Office, c.Roll),
		logs: map[int]*record.SealedLog{}, leader: replica.NoLeader,
	}
	m.door = door.New(door.Config{
		Host: c.Host, Signer: n.signer, Roll: c.Roll, Outbox: &m.outbox, Clock: func() time.Time { return n.replica.LastAgreed() },
	})
	m.news = newNews(m)
	m.pledges = pledge.NewBook(pledge.Config{
		Host: c.Host, Manifest: c.Manifest, ID: c.ID, Outcome: m.box.Outcome,
		Leader: func() int { return m.leader },
	})
	var err error
	m.gateway, err = gateway.New(gateway.Config{
		Host: c.Host, Signer: n.signer, Secret: c.Secrets.Gateway, Box: m.box, Cosign: n.cosign,
		Submit: m.submit,
		Sealed: n.sealed,
	})
	return m, err
}

// serves reports whether the replica takes new voters and bundles.
func (m *municipal) serves() bool { return m.ready && !m.aside }

var errAside = errors.New("the replica's disk is stuck")

func (m *municipal) submit(entry []byte) error {
	if m.aside {
		return errAside // it could not apply the entry, and so not hand out its receipts
	}
	return m.node.replica.Submit(entry)
}

// Judge implements replica.Machine.
func (m *municipal) Judge(e replica.Entry) []byte { return m.box.Judge(e) }

// Apply implements replica.Machine.
func (m *municipal) Apply(e replica.Entry, effect []byte) {
	m.changed = true
	event := m.box.Apply(e, effect)
	m.holdToPledges(e, event.Outcome)
	switch {
	case event.Closed != nil:
		m.seal(event.Closed)
	case !m.ready:
	case event.Casting != nil:
		if m.coordinator != nil {
			m.coordinator.Cast(event.Casting)
		}
		m.gateway.Applied(event.Casting)
	case event.Outcome != nil:
		if m.coordinator != nil {
			m.coordinator.Applied(event.Outcome)
		}
		m.news.applied(event.Outcome)
	}
}

// holdToPledges shows the book an entry that was applied, and its outcome if any.
func (m *municipal) holdToPledges(e replica.Entry, outcome *record.Outcome) {
	if e.Term != m.logTerm {
		m.logTerm = e.Term
		m.pledges.Begin(e.Term)
	}
	if outcome == nil {
		return
	}
	if outcome.Kind == record.Issued && !e.Inherited {
		claim, _ := ballotbox.ParseClaim(e.Data) // as the box has
		m.pledges.Seated(outcome, claim.Seating)
	}
	m.pledges.Applied(outcome)
}

// seal builds a closed referendum's log. No later entry changes the box, so
// every replica builds the same one, before and after any restart.
func (m *municipal) seal(box *record.Box) {
	var log *record.SealedLog
	m.node.host.Work(func() { log = box.Seal() }, func() {
		m.logs[log.Seal().Referendum] = log
		m.node.Publish(log.Seal())
	})
}

// Changed implements replica.Machine.
func (m *municipal) Changed(status replica.Status) {
	m.changed = true
	if m.ready = status.Ready; m.ready {
		m.node.Ready()
	}
	if status.Aside != m.aside {
		m.aside = status.Aside
		m.gateway.Resubmit() // while aside, that sends the bundles back to their relays
	}
	if m.coordinator != nil && (!status.Leading || status.Term != m.term) {
		m.coordinator.Stop()
		m.coordinator = nil
		m.news.forget()
	}
	leader := status.Leader
	if leader == m.node.id.Replica && !status.Leading {
		leader = replica.NoLeader // elected, but not yet sure of the log
	}
	if leader == m.leader && status.Term == m.term {
		return
	}
	if status.Term != m.term {
		m.early = nil
	}
	m.leader, m.term = leader, status.Term
	m.outbox = door.Outbox{}
	if status.Leading {
		m.coordinator = coordinator.New(coordinator.Config{
			Host: m.node.host, Signer: m.node.signer, Roll: m.roll, Box: m.box,
			Log: m.node.replica, Outbox: &m.outbox, News: m.news, Relays: &m.node.presence, Term: m.term,
		})
		for _, note := range m.early {
			m.coordinator.Note(note.from, note.Note)
		}
		m.early = nil
		m.news.lead()
	}
	m.door.Follow(leader, m.term)
	m.gateway.Resubmit()
}

// unsettled reports whether the replica has called in since the last flush.
func (m *municipal) unsettled() bool { return m.changed }

// flush delivers the turn's notes: this replica's own at once, as they may
// cause more, and then one message to each of the others.
func (m *municipal) flush() {
	m.changed = false
	self := m.node.id
	for {
		if m.coordinator != nil {
			m.coordinator.Flush()
		}
		notes := m.outbox.Take(self.Replica)
		if len(notes) == 0 {
			break
		}
		m.take(self.Replica, notes)
	}
	for to := range m.node.office().Replicas {
		if notes := m.outbox.Take(to); len(notes) > 0 {
			m.node.host.Send(federation.ReplicaID{Office: self.Office, Replica: to}, host.KindDoor, door.EncodeNotes(m.term, notes))
		}
	}
}

func (m *municipal) fromColleague(from int, body []byte) {
	if term, notes, err := door.ParseNotes(body); err == nil && term == m.term {
		m.take(from, notes)
	}
}

func (m *municipal) take(from int, notes []door.Note) {
	for _, note := range notes {
		switch {
		case note.Kind.ForDoor():
			if from == m.leader {
				m.door.Note(note)
			}
		case m.coordinator != nil && note.Kind == door.Asked:
			m.news.passedOn(note.Body)
		case m.coordinator != nil:
			m.coordinator.Note(from, note)
		case len(m.early) < coordinator.MaxWaiting:
			m.early = append(m.early, earlyNote{from, note})
		}
	}
}

// fromRelay takes a dispatch, but only from one of the office's own relays.
func (m *municipal) fromRelay(from federation.ReplicaID, body []byte) {
	if !slices.Contains(m.node.office().Relays, from) {
		return
	}
	switch d, err := protocol.ParseDispatch(body); {
	case err != nil:
	case d.Topic == protocol.TopicBundle && (!m.serves() || m.leader == replica.NoLeader && d.Run != shuffle.RunID{}):
		// Ballots need a leader. Proof queries, which name no run, do not.
		gateway.Decline(m.node.host, from, d)
	case d.Topic == protocol.TopicBundle:
		m.gateway.Take(from, d)
	case d.Topic == protocol.TopicAsk && m.ready:
		m.news.ask(from, d.Run)
	case d.Topic == protocol.TopicAskSpare:
		m.news.sendSpare(from, d.Run)
	case m.coordinator != nil:
		m.coordinator.Relayed(from, d)
	}
}
