package simulation_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation"
	"referendum/internal/node/chain"
	"referendum/internal/node/keeping"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/protocol"
)

// A follower that has applied a run is the proof against a leader that takes it back, so
// the leader would like it gone.
func TestLeaderCannotStopAFollowerWithAFalseMessage(t *testing.T) {
	t.Parallel()
	const follower = 1
	for name, alter := range map[string]func(m *pb.Message, at replica.Status, void []byte){
		"an append against what it has committed": func(m *pb.Message, at replica.Status, void []byte) {
			term := m.GetTerm() + 1
			m.Type, m.Term, m.LogTerm, m.Index, m.Commit = pb.MsgApp.Enum(), &term, new(term-1), new(at.Applied-1), &at.Applied
			m.Entries = []*pb.Entry{{Term: &term, Index: &at.Applied, Data: void}}
		},
		"a heartbeat that commits beyond its log": func(m *pb.Message, _ replica.Status, _ []byte) {
			m.Type, m.Commit, m.Entries = pb.MsgHeartbeat.Enum(), new(uint64(1<<40)), nil
		},
		"an append that commits beyond its log": func(m *pb.Message, at replica.Status, _ []byte) {
			m.Type, m.LogTerm, m.Index = pb.MsgApp.Enum(), m.Term, &at.Applied
			m.Commit, m.Entries = new(uint64(1<<40)), nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, struck := newBusyTown(t, 1, 200, townCloses), false
			voters, r := addLastCrowd(s), newReader(s)
			lyingLeader(s).onRaft(func(to int, m *pb.Message) {
				if to == follower && !struck && s.Running(leaf)[follower].Status().Runs.Issued > 0 {
					struck = true
					alter(m, s.Running(leaf)[follower].Replica(), ballotbox.VoidEntry(r.mixed[0].Run))
				}
			})
			awaitDispatch(t, s, protocol.TopicMixed)
			if s.Run(time.Minute); !struck {
				t.Error("the message was not sent")
			}
			if s.Offices[leaf][follower].Program() == nil {
				t.Fatal(lieWorks, "and the follower has stopped")
			}
			expectSaved(t, s, voters)
		})
	}
}

// The liar signs no seal but the short one, until officials switch it off.
func TestALeaderThatForksItsLogLosesNoBallot(t *testing.T) {
	t.Parallel()
	const parent = 1
	for name, head := range map[string][]byte{"a run": runHead, "lodgements": lodgementsHead} {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 400, townCloses)
			lyingLeader(s).forkAndSeal(head, false)
			addHonest(s, 100, time.Second, 2*time.Second)
			addLastCrowd(s)
			s.After(townCloses+20*time.Second, s.Offices[leaf][0].Kill)
			s.Run(townCloses + time.Minute)
			if alarm := simulation.NodeOn(s.Offices[leaf][shownJunk]).Replica().Alarm; !strings.Contains(alarm, "has lied") {
				t.Errorf("the follower that was shown junk has the alarm %q", alarm)
			}
			if seal := s.Seal(parent, 0); seal == nil || seal.Saved() != uint64(len(s.Voters)) || s.Err() != nil {
				t.Errorf("%s: %d have voted, and the total is %+v; the simulator: %v", lieWorks, len(s.Voters), seal, s.Err())
			}
		})
	}
}

// certifyWithStolenKey has the liar prove its altered entries to one follower. It signs for the other
// follower too, so the office has a lying majority. Followers check the keepers' reports, so it has their keys as well.
func (l *liar) certifyWithStolenKey(victim, robbed int) {
	keys := chain.NewKeys(l.s.Manifest, leaf, l.s.Federation.Secrets[leaf][l.id.Replica])
	heads := []chain.Head{{}} // of the victim's log, by index
	l.onRaft(func(follower int, m *pb.Message) {
		if follower != victim || m.GetType() != pb.MsgApp && m.GetType() != pb.MsgHeartbeat {
			return
		}
		if m.Context = nil; m.GetType() == pb.MsgApp {
			m.Context = bytes.Clone(heads[m.GetIndex()].Hash[:])
		}
		for _, e := range m.GetEntries() {
			if last := heads[len(heads)-1]; e.GetIndex() > last.Index {
				heads = append(heads, keys.Extend(last, e.GetTerm(), e.GetData()))
			}
		}
		head := heads[m.GetCommit()]
		ack := keeping.SignAck(l.s.Federation.Signer(leaf, robbed), head, 0)
		c := keeping.Certificate{Head: head, Word: keeping.SignCounted(l.signer, head), Acks: []keeping.SignedAck{ack}}
		for place, id := range l.s.Manifest.KeeperReplicas(leaf) {
			report := keeping.SignReport(l.s.Federation.Signer(id.Office, id.Replica), leaf, keeping.Report{Term: head.Term, Head: head})
			c.Reports = append(c.Reports, keeping.KeeperReport{Keeper: place, Report: report})
		}
		m.Context = c.Append(m.Context)
	})
}

// withOneKeeperAndTwo plays a test in which a replica restarts while a peer is down. With two keeper offices the town does
// without that peer. With one it must wait, so the test calls needPeer, which then checks that, and starts the peer.
func withOneKeeperAndTwo(t *testing.T, roll int, closes time.Duration, play func(*testing.T, *simulation.Simulation, func(peer int))) {
	t.Run("two keepers", func(t *testing.T) {
		spec := newSpec(1, 3, roll, []int{40}, 1, hours{0, closes})
		spec.Mixing = townMixing
		play(t, newSimulation(t, simulation.Config{Seed: 1, Federation: federationtest.New(spec)}), func(int) {})
	})
	t.Run("one keeper", func(t *testing.T) {
		s := newTown(t, 1, roll, closes)
		play(t, s, func(peer int) {
			if status := simulation.NodeOn(s.Offices[leaf][1]).Replica(); status.Ready || !strings.Contains(status.Waiting, "an answer from replicas") {
				t.Errorf("replica 1 says %+v", status)
			}
			s.Offices[leaf][peer].Start()
		})
	})
}
