package simulation_test

// This file has a voter whose answer is long, and whose line is thin.

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/sig"
	"referendum/voter"
)

// thinBytes is what 32 kbit/s carry in a second, after the packets' headers.
const thinBytes = 3800

// A thinned node gets the frames of one voter at that rate, each behind the last.
type thinned struct {
	simulation.Node
	host       host.Host
	credential sig.PublicKey
	busy       map[host.Conn]time.Duration // her connections, and until when
}

func (n thinned) Frame(conn host.Conn, frame []byte) {
	busy, thin := n.busy[conn]
	if !thin {
		_, body := protocol.Split(frame)
		if join, err := protocol.ParseJoin(body); err == nil && join.Credential == n.credential {
			n.busy[conn] = 0
		}
		n.Node.Frame(conn, frame)
		return
	}
	n.busy[conn] = max(busy, n.host.Now()) + time.Duration(len(frame))*sec/thinBytes
	n.host.After(n.busy[conn]-n.host.Now(), func() { n.Node.Frame(conn, frame) })
}

// thinTown has 12 questions, and a first resident whose answer to them takes nearly 10 s.
func thinTown(t *testing.T, closes, arrives time.Duration) (*simulation.Simulation, *simulation.Voter) {
	spec := federationtest.Spec{
		Seed: 1, Replicas: 3, Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 900}, {ID: "P"}},
		Mixing: federation.Mixing{Batch: 100, Floor: 20, Patience: 3 * sec, LastCall: 10 * sec, Overtime: 30 * sec},
	}
	for number := range 12 {
		spec.Referenda = append(spec.Referenda, hours{0, closes}.referendum(number))
	}
	s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
	thin := arriving(s, arrives, 20*time.Millisecond)
	s.WrapNode = func(_ federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		return thinned{node, h, thin.Credential.Public(), map[host.Conn]time.Duration{}}
	}
	return s, thin
}

// She gives up each connection before the join behind her answer has shown how long that took.
func TestAVoterOnAThinLineIsNotCutFromRunAfterRun(t *testing.T) {
	t.Parallel()
	const closes = 80 * sec
	s, thin := thinTown(t, closes, 5*sec)
	addHonest(s, 300, sec, closes-10*sec)
	s.FillPool(leaf, 3*sec, 4*sec)
	addHonest(s, 40, 4*sec, 6*sec) // her company
	counts := countStages([]*simulation.Voter{thin})
	if expectSaved(t, s, s.Voters); counts.most(voter.Invited) == 0 || counts.most(voter.Invited) > 4 {
		t.Errorf("she was in %d runs", counts.most(voter.Invited))
	}
}

func TestAVoterOnAThinLineWhoComesJustBeforeLastCallIsServed(t *testing.T) {
	t.Parallel()
	s, _ := thinTown(t, 32*sec, 21*sec)
	addHonest(s, 80, sec, 21*sec)
	expectSaved(t, s, s.Voters)
}
