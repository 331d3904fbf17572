package replica

import (
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
	"referendum/internal/node/keeping"
	"referendum/sig"
	"referendum/wire"
)

// A diskLog is the Raft log, with what the replica derives from its records.
type diskLog struct {
	*disklog.Log
	keys    chain.Keys
	hashes  []sig.Digest // of the chain up to the entry with index i, at i-1
	lists   keeping.Lists
	leaders keeping.Leaders
	tenures tenures           // as last written
	preview func(data []byte) // may be nil
}

// NoteEntry implements [disklog.Observer].
func (l *diskLog) NoteEntry(at disklog.Position, data []byte, link *disklog.Link) disklog.Link {
	if link == nil {
		link = new(l.keys.Extend(l.head(at.Index-1), at.Term, data).Hash)
	}
	l.hashes = append(l.hashes[:at.Index-1], *link)
	l.lists, l.leaders = l.lists.Put(at.Index, data), l.leaders.Put(at, data)
	if l.preview != nil {
		l.preview(data)
	}
	return *link
}

// view returns the log as the rule sees it. It is good until the log changes.
func (l *diskLog) view() keeping.Log {
	return keeping.Log{End: l.History().Last(), Head: l.head, Lists: l.lists, Leaders: l.leaders}
}

// head returns the head of one of the log's entries, or the zero head if it has none at that index.
func (l *diskLog) head(index uint64) chain.Head {
	term := l.History().Term(index)
	if term == 0 {
		return chain.Head{}
	}
	return chain.Head{Position: disklog.Position{Term: term, Index: index}, Hash: l.hashes[index-1]}
}

// end returns the head of the last entry.
func (l *diskLog) end() chain.Head { return l.head(l.History().Last().Index) }

// has reports whether a head is on the log's chain.
func (l *diskLog) has(h chain.Head) bool { return l.head(h.Index) == h }

// LoadTenures implements [disklog.Observer].
func (l *diskLog) LoadTenures(in *wire.Reader) { l.tenures = readTenures(in, len(l.tenures)) }

func openFiles(disk disklog.Disk, m *federation.Manifest, id federation.ReplicaID, keys chain.Keys) (log *diskLog, _ *effectFile, err error) {
	if !m.HasReplica(id) {
		return nil, nil, fmt.Errorf("the manifest has no replica %d of office %d", id.Replica, id.Office)
	}
	log = &diskLog{keys: keys, tenures: make(tenures, len(m.Offices[id.Office].Replicas))}
	if log.Log, err = disklog.Open(disk, m, id, log); err != nil {
		return nil, nil, err
	}
	effects, err := disklog.OpenRecords(disk, disklog.EffectsFile, m, id)
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	return log, &effectFile{file: effects}, nil
}

// loadBeside reads the log, and finds out from the saved effects whether it has lost anything.
func (l *diskLog) loadBeside(effects *effectFile) error {
	if err := l.Load(); err != nil || !l.hasUnsoundTail() {
		return err
	}
	// A torn write and a damaged record look alike, and recovery makes up for
	// either. But an entry is applied only once it is synced, so one that has an
	// effect and is gone was lost for certain.
	applied, err := effects.last()
	if applied.Index > 0 && !l.History().Holds(applied) {
		l.NoteLoss()
	}
	return err
}

// hasUnsoundTail reports whether the log, which has just been loaded, ends before its file does.
func (l *diskLog) hasUnsoundTail() bool { return l.Synced() < l.OpeningSize() }

// writeLog starts to write what is queued, unless a write is under way.
func (r *Replica) writeLog() {
	if r.log.Writing() || !r.log.HasQueued() && r.log.Waiting() == 0 {
		return
	}
	write, finish := r.log.BeginWrite()
	if write == nil {
		finish()
		r.respond()
		return
	}
	began := r.host.Now()
	r.watchWrite()
	r.work(write, func() {
		r.took(Sync, began)
		r.telling.ownWrite = r.host.Now() - began
		r.wrote()
		finish()
		r.respond()
	})
}
