package replica

import (
	"bytes"
	"time"

	"referendum/internal/node/disklog"
)

// proofFile holds what a replica keeps beside its log, for others to hold against the office.
// The replica neither reads these records nor shares them with its peers.
type proofFile struct {
	file    *disklog.RecordFile
	end     int64
	found   [][]byte         // at the start
	records []disklog.Record // yet to be written
	waiters []func()
	writing bool
	beganAt time.Duration // the last write
	written bool          // by this process
	damaged bool          // a record that had been synced was found unsound
}

// proofMark follows each write once that is synced. So an unsound record before one was not merely torn.
var proofMark = disklog.Record{Head: []byte{0}}

// load skips from an unsound record to the next mark, so that damage costs the proofs of one write.
func (f *proofFile) load() error {
	for s := f.file.ScanAt(f.file.Start()); ; {
		f.end = s.Offset()
		payload, err := s.Next(nil)
		switch {
		case err != nil:
			return f.file.Wrap(err)
		case payload == nil:
			mark, err := f.file.Find(proofMark, f.end)
			if mark == 0 {
				return err
			}
			s, f.damaged = f.file.ScanAt(mark), true
		case !bytes.Equal(payload, proofMark.Head):
			f.found = append(f.found, payload)
		}
	}
}

// TakeProofs returns, once, what earlier processes gave to KeepProof.
func (r *Replica) TakeProofs() (found [][]byte) {
	found, r.proofs.found = r.proofs.found, nil
	return found
}

// KeepProof calls done once the proof is synced. If that fails, the replica stops.
func (r *Replica) KeepProof(proof []byte, done func()) {
	f := &r.proofs
	f.records, f.waiters = append(f.records, disklog.Record{Body: proof}), append(f.waiters, done)
	r.guard(r.writeProofs)
}

// writeProofs lets all that comes in during one sync share the next.
func (r *Replica) writeProofs() {
	f := &r.proofs
	if f.writing || len(f.records) == 0 {
		return
	}
	start, records, waiters, first := f.end, f.records, f.waiters, !f.written
	f.records, f.waiters, f.writing, f.written = nil, nil, true, true
	f.beganAt = r.host.Now()
	for _, rec := range records {
		f.end += rec.Size()
	}
	mark := f.end
	f.end += proofMark.Size()
	r.work(func() error {
		if first { // an earlier process may have left bytes that can be read and are not on the disk
			if err := f.file.MendLabel(start); err != nil {
				return err
			}
			if err := f.file.Rewrite(0, start); err != nil {
				return err
			}
		}
		if err := f.file.WriteAndSync(start, records); err != nil {
			return err
		}
		return f.file.Write(mark, []disklog.Record{proofMark})
	}, func() {
		f.writing = false
		for _, done := range waiters {
			done()
		}
		r.writeProofs()
	})
}
