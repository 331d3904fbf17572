package disklog

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// storage shows the log to Raft. The log is never compacted, since the audit
// needs every transcript, so there are no snapshots.
type storage struct {
	log      *Log
	replicas int
	commit   uint64
	fatal    func(error)
}

// Storage returns the log as Raft reads it, for an office of so many replicas, whose ids in Raft begin at 1. Raft would answer
// a failed read with a panic that loses the error. So that error goes to fatal, which must not return.
func (l *Log) Storage(replicas int, commit uint64, fatal func(error)) raft.Storage {
	return storage{log: l, replicas: replicas, commit: commit, fatal: fatal}
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	members := new(pb.ConfState)
	for i := range s.replicas {
		members.Voters = append(members.Voters, uint64(i)+1)
	}
	state := s.log.state
	return &pb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &s.commit}, members, nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo == 0 {
		return nil, raft.ErrCompacted
	}
	if hi > s.log.history.Last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	entries, err := s.log.Entries(lo, hi, maxSize)
	if err != nil {
		s.fatal(err)
	}
	return entries, err
}

func (s storage) Term(index uint64) (uint64, error) {
	if index > s.log.history.Last().Index {
		return 0, raft.ErrUnavailable
	}
	return s.log.history.Term(index), nil
}

func (s storage) LastIndex() (uint64, error) { return s.log.history.Last().Index, nil }

func (storage) FirstIndex() (uint64, error) { return 1, nil }

func (storage) Snapshot() (*pb.Snapshot, error) { return nil, raft.ErrSnapshotTemporarilyUnavailable }
