package office

import (
	"bytes"
	"slices"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/node/pledge"
	"referendum/internal/node/replica"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// news tells relays what became of runs. An outcome is told only from applied
// state, and only with the signatures of a majority.
type news struct {
	m    *municipal
	live map[shuffle.RunID]*story // the leader's runs that have more to come
}

// A story is the latest word on a run, and the relays that follow it.
type story struct {
	roster *shuffle.Roster // nil once the run has ended
	relays []federation.ReplicaID
	latest []byte // an encoded dispatch
}

func newNews(m *municipal) *news { return &news{m: m, live: map[shuffle.RunID]*story{}} }

func (n *news) forget() { clear(n.live) }

// lead tells the relays of a new term, whose start has voided the runs that they
// wait for. It also opens the links that the next runs will need.
func (n *news) lead() {
	n.tell(&story{relays: n.m.node.office().Relays}, protocol.Dispatch{Topic: protocol.TopicLeads}.Encode())
}

// Begin implements coordinator.News. The run's first relay is told unasked.
func (n *news) Begin(roster *shuffle.Roster) {
	node := n.m.node
	n.live[roster.Run] = &story{roster: roster, relays: node.manifest.RelayOrder(node.id.Office, roster.Run)[:1:1]}
}

// Summed implements coordinator.News.
func (n *news) Summed(run shuffle.RunID, members shuffle.Places, status []byte) {
	n.m.pledges.Foretell(run, members)
	if status != nil {
		n.tell(n.live[run], pledge.News(protocol.TopicStatus, run, status, nil))
	}
}

// Send implements coordinator.News.
func (n *news) Send(relay federation.ReplicaID, d protocol.Dispatch) {
	n.m.node.host.Send(relay, host.KindToRelay, d.Encode())
}

// Abandon implements coordinator.News.
func (n *news) Abandon(run shuffle.RunID) { delete(n.live, run) }

func (n *news) tell(s *story, dispatch []byte) {
	s.latest = dispatch
	for _, relay := range s.relays {
		n.m.node.host.Send(relay, host.KindToRelay, s.latest)
	}
}

func (n *news) tellOutcome(s *story, outcome *record.Outcome) func(federation.Statement) {
	var seating []byte
	if outcome.Kind == record.Blame {
		seating = s.roster.Seating()
	}
	return func(signed federation.Statement) {
		n.tell(s, pledge.News(protocol.TopicOutcome, outcome.Run, signed.Append(nil), seating))
	}
}

// applied signs an outcome. The leader collects the signatures, and tells it.
func (n *news) applied(outcome *record.Outcome) {
	s, cosign := n.live[outcome.Run], n.m.node.cosign
	switch {
	case !n.m.pledges.Signs(outcome):
		delete(n.live, outcome.Run)
	case s != nil:
		if outcome.Kind != record.Blame {
			delete(n.live, outcome.Run)
		}
		cosign.Collect(record.PurposeOutcome, outcome.Encode(), n.tellOutcome(s, outcome))
	case n.m.leader != replica.NoLeader && n.m.coordinator == nil:
		cosign.Offer(record.PurposeOutcome, outcome.Encode(), n.m.leader)
	}
}

// ask answers a relay's question about a run. Any replica can tell how a run
// ended; only the leader knows more of one that has not.
func (n *news) ask(relay federation.ReplicaID, run shuffle.RunID) {
	m := n.m
	outcome, ended := m.box.Outcome(run)
	switch s := n.live[run]; {
	case s != nil:
		if !slices.Contains(s.relays, relay) {
			s.relays = append(s.relays, relay)
		}
		if s.latest != nil {
			m.node.host.Send(relay, host.KindToRelay, s.latest)
		}
	case ended && !m.pledges.Signs(&outcome):
	case ended && outcome.Kind != record.Blame:
		m.node.cosign.Ask(record.PurposeOutcome, outcome.Encode(), n.tellOutcome(&story{relays: []federation.ReplicaID{relay}}, &outcome))
	case m.leader != replica.NoLeader && m.coordinator == nil:
		question := wire.AppendU8(run[:], slices.Index(m.node.office().Relays, relay))
		m.outbox.Add(m.leader, door.Note{Kind: door.Asked, Body: question})
	}
}

// sendSpare gives a relay the spare of an issued run. If this replica cannot, the
// relay asks the next.
func (n *news) sendSpare(relay federation.ReplicaID, run shuffle.RunID) {
	node := n.m.node
	read, err := node.claimed(run, record.Issued, func(c ballotbox.Claim) []byte { return c.Spare })
	if err != nil {
		return
	}
	var spare []byte
	node.host.Work(func() { spare, err = read() }, func() {
		if err == nil {
			n.Send(relay, protocol.Dispatch{Topic: protocol.TopicSpare, Run: run, Items: [][]byte{spare}})
		}
	})
}

// passedOn takes a relay's question from another replica.
func (n *news) passedOn(question []byte) {
	var run shuffle.RunID
	r := wire.NewReader(question)
	r.Fill(run[:])
	if relay, relays := r.U8(), n.m.node.office().Relays; r.Done() == nil && relay < len(relays) {
		n.ask(relays[relay], run)
	}
}

// vouch reports whether this replica's applied state gives that very outcome.
func (n *news) vouch(purpose sig.Purpose, body []byte) bool {
	if purpose != record.PurposeOutcome || !n.m.ready {
		return false
	}
	claimed, err := record.ParseOutcome(body)
	if err != nil {
		return false
	}
	outcome, ended := n.m.box.Outcome(claimed.Run)
	return ended && n.m.pledges.Signs(&outcome) && bytes.Equal(outcome.Encode(), body)
}
