package replica

import (
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
)

// maxBranch bounds the entries that wait in memory. An honest leader's have not counted, and so are fewer.
const maxBranch = 2 * unappliedBytes

var (
	errRewrite    = errors.New("it replaces an entry that has counted")
	errLongBranch = errors.New("it parts from this replica's log too far back")
)

// A branch is the part of another replica's log that this one lacks, on its way into this log.
//
// Each entry is checked as it comes. If the branch would replace entries, it waits until it reaches a later term
// than theirs. The mandate of that term shows that none of them has counted. So a lying peer cannot take an
// entry from this log, and the log's end, which this replica signs in each vote, never goes back.
type branch struct {
	sender  int    // if it comes from a leader
	term    uint64 // and that leader's
	base    uint64 // the last index that the two logs share
	entries []*pb.Entry
	heads   []chain.Head // of as many of those as were needed
	bytes   int
	lists   keeping.Lists
	leaders keeping.Leaders
}

// leadsThrough reports whether entries are waiting, and a head is on their chain.
func (b *branch) leadsThrough(log *diskLog, h chain.Head) bool {
	return len(b.entries) > 0 && b.head(log, h.Index) == h
}

func (b *branch) end(log *diskLog) disklog.Position {
	if len(b.entries) == 0 {
		return log.head(b.base).Position
	}
	return disklog.PositionOf(b.entries[len(b.entries)-1])
}

// head returns the head at an index of the other log. Most branches are stored at once, and need none.
func (b *branch) head(log *diskLog, index uint64) chain.Head {
	if index <= b.base {
		return log.head(index)
	}
	if index > b.end(log).Index {
		return chain.Head{}
	}
	for uint64(len(b.heads)) < index-b.base {
		e := b.entries[len(b.heads)]
		b.heads = append(b.heads, b.headOf(log, e))
	}
	return b.heads[index-b.base-1]
}

// headOf returns the head that an entry has behind those before it in the other log.
func (b *branch) headOf(log *diskLog, e *pb.Entry) chain.Head {
	return log.keys.Extend(b.head(log, e.GetIndex()-1), e.GetTerm(), e.GetData())
}

// grow checks consecutive entries that begin within a branch or at its end, and adds them.
func (r *Replica) grow(b *branch, entries []*pb.Entry) error {
	head := func(index uint64) chain.Head { return b.head(r.log, index) }
	for _, e := range entries {
		at, end := disklog.PositionOf(e), b.end(r.log)
		switch {
		case at.Index <= end.Index: // it was sent twice
			continue
		case len(b.entries) > 0:
		case r.log.History().Holds(at) && r.log.has(b.headOf(r.log, e)):
			b.base = at.Index
			continue
		default:
			b.lists, b.leaders = r.log.lists.UpTo(b.base), r.log.leaders.UpTo(b.base)
		}
		if err := r.judge().CheckEntry(keeping.Log{End: end, Head: head, Lists: b.lists, Leaders: b.leaders}, at.Term, e.GetData()); err != nil {
			return fmt.Errorf("entry %d: %w", at.Index, err)
		}
		b.entries, b.bytes = append(b.entries, e), b.bytes+len(e.GetData())+entryOverhead
		b.lists, b.leaders = b.lists.Put(at.Index, e.GetData()), b.leaders.Put(at, e.GetData())
	}
	switch {
	case len(b.entries) > 0 && b.base < r.countedIndex():
		return errRewrite
	case b.bytes > maxBranch:
		return errLongBranch
	default:
		return nil
	}
}

// mustWait reports whether the branch would replace entries that may have counted.
func (b *branch) mustWait(log *diskLog) bool {
	last := log.History().Last()
	return len(b.entries) > 0 && b.base < last.Index && b.end(log).Term <= last.Term
}
