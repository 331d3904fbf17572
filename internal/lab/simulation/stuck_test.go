package simulation_test

// This file has a voter whose frames sit in TCP's back-off, while those of her door still reach her.

import (
	"fmt"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/voter"
)

// stick has some of a voter's connections carry nothing of hers from her ballots on. It returns the first frame that is stuck in each.
func stick(s *simulation.Simulation, who *simulation.Voter, connections int) map[voter.Link]protocol.Kind {
	stuck := map[voter.Link]protocol.Kind{}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v != who {
			return session
		}
		return edited{session, func(e *voter.Effect) {
			kind, _ := protocol.Split(e.Data)
			if e.Action == voter.Send && (kind == protocol.KindAnswer || kind == protocol.KindLodgements) && len(stuck) < connections {
				stuck[e.Link] = kind
			}
			if stuck[e.Link] != 0 {
				e.Action = 0
			}
		}}
	}
	return stuck
}

// After the first connection, the office has heard everyone else and waits only for her.
func TestAVoterWhoseLodgementsAreStuckIsServedAtLastCall(t *testing.T) {
	t.Parallel()
	for connections := 1; connections <= 3; connections++ {
		t.Run(fmt.Sprint(connections, " times"), func(t *testing.T) {
			s := newVillage(t)
			s.FillPool(leaf, 0, sec)
			stuck := stick(s, arriving(s, townLastCall-sec/10, 150*time.Millisecond), connections)
			if expectSaved(t, s, s.Voters); len(stuck) != connections || stuck[1] != protocol.KindLodgements {
				t.Errorf("the kinds of frame that were stuck are %v", stuck)
			}
		})
	}
}

func TestAVoterWhoseAnswerIsStuckIsServedAtLastCall(t *testing.T) {
	t.Parallel()
	for connections := 1; connections <= 2; connections++ {
		t.Run(fmt.Sprint(connections, " times"), func(t *testing.T) {
			s := newBusyTown(t, 1, 200, townCloses)
			stuck := stick(s, addLastCrowd(s)[0], connections)
			if expectSaved(t, s, s.Voters); len(stuck) != connections || stuck[1] != protocol.KindAnswer {
				t.Errorf("the kinds of frame that were stuck are %v", stuck)
			}
		})
	}
}

func TestAVoterWhoseAnswerIsOnlySlowKeepsHerConnection(t *testing.T) {
	t.Parallel()
	s := busyTownWith(t, 1, 200, hours{0, townCloses}, hours{0, townCloses}, hours{0, townCloses}, hours{0, townCloses})
	thin := addLastCrowd(s)[:1]
	s.WrapNode = func(_ federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		return thinned{node, h, thin[0].Credential.Public(), map[host.Conn]time.Duration{}}
	}
	counts := countStages(thin)
	if expectSaved(t, s, s.Voters); counts.most(voter.LeftOut) == 0 || counts.most(voter.Retrying) > 0 {
		t.Errorf("she missed %d runs, and gave up %d connections", counts.most(voter.LeftOut), counts.most(voter.Retrying))
	}
}
