package simulation_test

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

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
			voters, r := addFinalBatch(s), newReader(s)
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
