package replica

import (
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/witness"
	"referendum/wire"
)

// A diskLog is the Raft log, with what the replica derives from its records.
type diskLog struct {
	*disklog.Log
	lists   witness.Lists
	tenures tenures // as last written
}

// NoteEntry implements [disklog.Observer].
func (l *diskLog) NoteEntry(index uint64, data []byte) { l.lists = l.lists.Put(index, data) }

// LoadTenures implements [disklog.Observer].
func (l *diskLog) LoadTenures(in *wire.Reader) { l.tenures = readTenures(in, len(l.tenures)) }

func openFiles(disk disklog.Disk, m *federation.Manifest, id federation.ReplicaID) (log *diskLog, _ *effectFile, err error) {
	if !m.HasReplica(id) {
		return nil, nil, fmt.Errorf("the manifest has no replica %d of office %d", id.Replica, id.Office)
	}
	log = &diskLog{tenures: make(tenures, len(m.Offices[id.Office].Replicas))}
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
		return
	}
	began := r.host.Now()
	r.watchWrite()
	r.work(write, func() {
		r.took(Sync, began)
		r.wrote()
		finish()
	})
}
