package simulation_test

// This file has voters on slow lines whose office's keys take TCP several round trips.

import (
	"fmt"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/voter"
)

// A slowStarter is a host whose replies to a slow line take as long as on a new connection.
type slowStarter struct{ host.Host }

func (h slowStarter) Reply(conn host.Conn, frame []byte) {
	var late time.Duration
	for sent := 12_000; sent < len(frame); sent = 2*sent + 12_000 {
		late += slowLine
	}
	h.After(late, func() { h.Host.Reply(conn, frame) })
}

// A redater has the node take a briefed connection to have begun a slow round trip before its join, as a server does.
type redater struct {
	simulation.Node
	host    host.Host
	briefed map[host.Conn]bool
}

func (r redater) Frame(conn host.Conn, frame []byte) {
	if r.briefed[conn] {
		r.Node.Disconnected(conn, host.Broken)
		r.Connected(conn, host.Opening{Accepted: r.host.Now() - slowLine, Briefed: true})
	}
	kind, _ := protocol.Split(frame)
	r.briefed[conn] = kind == protocol.KindEnquiry
	r.Node.Frame(conn, frame)
}

// Disconnected takes each end for a goodbye, which a real client says when it drops a connection.
func (r redater) Disconnected(conn host.Conn, _ host.Ending) { r.Node.Disconnected(conn, host.Goodbye) }

// fetchesKeys has one voter, who is on a slow line, come without its office's keys.
func fetchesKeys(s *simulation.Simulation, slow *simulation.Voter) {
	s.WrapNode = func(_ federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		node = briefer{node, slowStarter{h}, func() []byte {
			return (&protocol.Briefing{Manifest: s.Manifest.Hash, Keys: s.Keys(leaf).Encode()}).Frame()
		}}
		return redater{node, h, map[host.Conn]bool{}}
	}
	s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
		if v != slow {
			return session
		}
		return must.Get(voter.NewSession(voter.Config{Manifest: s.Manifest, Key: v.Credential, Choices: v.Choices, Rand: s.NewRand(), Memo: s.Memo, Stay: true}, v.Wallet))
	}
}

func TestASlowVoterWhoMustFetchLongKeysIsServed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		questions, dead int
		early           time.Duration
	}{
		"past a dead replica":   {3, 1, 8 * sec},
		"just before last call": {10, 0, sec / 10},
		"both":                  {10, 1, sec / 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := federationtest.Spec{Seed: 1, Mixing: townMixing, Offices: []federationtest.Office{{ID: "M", Parent: "P", Voters: 200}, {ID: "P"}}}
			spec.Referenda = append(spec.Referenda, hours{0, townCloses}.referendum(0))
			for number := range c.questions {
				r := hours{0, townCloses}.referendum(1 + number)
				for option := range 32 {
					r.Options = append(r.Options, fmt.Sprint("o", option))
				}
				spec.Referenda = append(spec.Referenda, r)
			}
			s := newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)})
			addHonest(s, 40, townLastCall-12*sec, townLastCall-10*sec)
			slow := arriving(s, townLastCall-c.early, slowLine)
			for _, v := range s.Voters {
				v.Choices = voter.Choices{0: 0}
			}
			fetchesKeys(s, slow)
			s.Pass(sec)
			each(s.Offices[leaf][:c.dead], (*world.Machine).CutPower)
			expectSaved(t, s, s.Voters)
		})
	}
}
