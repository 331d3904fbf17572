package simulation_test

import (
	"math"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/federation"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/node/keeping"
)

// tellKeepers sends the liar's keepers a note of an entry that no log has. It gives its own
// word for each of the signers.
func (l *liar) tellKeepers(term, index uint64, signers ...int) {
	const life = 1
	note := keeping.Note{Incarnation: life, Signers: len(signers)}
	note.Term, note.Index, note.Hash[0] = term, index, 1
	for i, signer := range signers {
		note.Acks[i] = keeping.SignAck(l.signer, note.Head, life)
		note.Acks[i].Replica = signer
	}
	tell := keeper.Tell{Ask: keeper.Ask{Incarnation: life, SentAt: l.host.Now()}, Goal: keeper.Goal{Note: note}}
	for _, to := range l.s.Manifest.KeeperReplicas(l.id.Office) {
		l.host.Send(to, host.KindKeeper, tell.Encode())
	}
}

// A follower lies once. Officials then replace it and restart the
// office, which must seal the ballots that it has saved.
func TestOneMessageOfAFollowerDoesNotStopAnOfficeForGood(t *testing.T) {
	t.Parallel()
	const parent = 1
	for name, lie := range map[string]func(*liar){
		"control":               func(*liar) {},
		"a note to the keepers": func(l *liar) { l.tellKeepers(1<<40, 1<<40, 2) },
		"a note in two names":   func(l *liar) { l.tellKeepers(1<<40, 1<<40, 1, 2) },
		"the last term that is believed": func(l *liar) {
			l.onRaft(func(_ int, m *pb.Message) { m.Term = new(1<<32 + uint64(l.host.Wall().UnixMicro())) })
		},
		"the last term": func(l *liar) {
			l.onRaft(func(_ int, m *pb.Message) { m.Term = new(uint64(math.MaxUint64)) })
		},
	} {
		for where, office := range map[string]int{"municipal": leaf, "top": parent} {
			t.Run(name+"/"+where, func(t *testing.T) {
				f := newFederation(1, 3, 200, []int{40, 40}, 1, hours{0, time.Minute})
				s := newSimulation(t, simulation.Config{Seed: 1, Federation: f})
				l := newLiar(s, federation.ReplicaID{Office: office, Replica: 2})
				voters := addHonest(s, 48, time.Second, 2*time.Second)
				if s.Run(15 * time.Second); slices.ContainsFunc(voters, func(v *simulation.Voter) bool { return !hasVoted(v) }) {
					t.Fatal("not all have voted")
				}
				machines := s.Offices[office]
				machines[2].Turn(func() { lie(l) })
				s.Run(2 * time.Second)

				replaceLiar(s, machines)
				if seal := s.Seal(parent, 0); seal == nil || seal.Saved() != uint64(len(voters)) {
					var says string
					if running := s.Running(office); running != nil {
						says = running[0].Replica().Waiting
					}
					t.Errorf("%s: %d voters have receipts, and there is no total. The office says %q; the simulator: %v", lieWorks, len(voters), says, s.Err())
				}
			})
		}
	}
}

// replaceLiar gives replica 2 an honest program and an empty disk, and restarts its office.
func replaceLiar(s *simulation.Simulation, machines []*world.Machine) {
	s.WrapHost, s.WrapNode = nil, nil
	for _, m := range machines {
		m.Kill()
	}
	machines[2].Disk.Restore(nil)
	for range 20 { // as a service manager would
		for _, m := range machines {
			m.Start()
		}
		s.Run(10 * time.Second)
	}
}
