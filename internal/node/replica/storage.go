package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// storage shows the log to Raft. The log is never compacted, since the audit
// needs every transcript, so there are no snapshots.
type storage struct {
	log      *diskLog
	replicas int
	commit   uint64
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	members := new(pb.ConfState)
	for i := range s.replicas {
		members.Voters = append(members.Voters, raftID(i))
	}
	state := s.log.state
	return &pb.HardState{Term: &state.term, Vote: &state.vote, Commit: &s.commit}, members, nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo == 0 {
		return nil, raft.ErrCompacted
	}
	if hi > s.log.history.last().index+1 {
		return nil, raft.ErrUnavailable
	}
	entries, err := s.log.entries(lo, hi, maxSize)
	must(err) // Raft would answer this error with a panic of its own
	return entries, nil
}

func (s storage) Term(index uint64) (uint64, error) {
	if index > s.log.history.last().index {
		return 0, raft.ErrUnavailable
	}
	return s.log.history.term(index), nil
}

func (s storage) LastIndex() (uint64, error) { return s.log.history.last().index, nil }

func (storage) FirstIndex() (uint64, error) { return 1, nil }

func (storage) Snapshot() (*pb.Snapshot, error) { return nil, raft.ErrSnapshotTemporarilyUnavailable }

// A stop is the panic that carries a fatal error out through Raft, which has no
// other way to report one.
type stop struct{ err error }

// must stops the replica on an error. It is called only under guard.
func must(err error) {
	if err != nil {
		panic(stop{err})
	}
}

// guard runs fn unless the replica has stopped, and stops it if Raft gives up.
// Any other panic is a bug, and goes on.
func (r *Replica) guard(fn func()) {
	if r.err != nil || r.superseded {
		return
	}
	defer func() {
		switch p := recover().(type) {
		case nil:
		case stop:
			r.fail(p.err)
		default:
			panic(p)
		}
	}()
	fn()
}

// quietLogger drops Raft's running commentary; the replica logs each change of
// leader itself.
type quietLogger struct{ raft.Logger }

func (quietLogger) Infof(string, ...any) {}

func (l quietLogger) Panic(v ...any) { l.Panicf("%s", fmt.Sprint(v...)) }

func (quietLogger) Panicf(format string, v ...any) {
	panic(stop{fmt.Errorf("raft: "+format, v...)})
}
