package replica

import (
	"bytes"
	"encoding/binary"
	"io"
)

// proofFile holds what a replica keeps beside its log, for others to hold against the office.
// The replica neither reads these records nor shares them with its peers.
type proofFile struct {
	file    *recordFile
	end     int64
	found   [][]byte // at the start
	records []record // yet to be written
	waiters []func()
	writing bool
	written bool // by this process
	damaged bool // a record that had been synced was found unsound
}

// proofMark follows each write once that is synced. So an unsound record before one was not merely torn.
var proofMark = record{head: []byte{0}}

// load skips from an unsound record to the next mark, so that damage costs the proofs of one write.
func (f *proofFile) load() error {
	for s := f.file.scanAt(f.file.label.size()); ; {
		f.end = s.offset
		payload, err := s.next(nil)
		switch {
		case err != nil:
			return f.file.wrap(err)
		case payload == nil:
			mark, err := f.findMark()
			if mark == 0 {
				return f.file.wrap(err)
			}
			s, f.damaged = f.file.scanAt(mark), true
		case !bytes.Equal(payload, proofMark.head):
			f.found = append(f.found, payload)
		}
	}
}

// findMark returns the offset of the first mark beyond the sound records, or 0.
func (f *proofFile) findMark() (int64, error) {
	rest, err := io.ReadAll(io.NewSectionReader(f.file.file, f.end, max(0, f.file.size-f.end)))
	for i := int64(0); err == nil && i+proofMark.size() <= int64(len(rest)); i++ {
		if frame := rest[i:]; binary.BigEndian.Uint32(frame) == 1 && binary.BigEndian.Uint32(frame[4:]) == proofMark.checksum(f.end+i) && frame[frameSize] == 0 {
			return f.end + i, nil
		}
	}
	return 0, err
}

// TakeProofs returns, once, what earlier processes gave to KeepProof.
func (r *Replica) TakeProofs() (found [][]byte) {
	found, r.proofs.found = r.proofs.found, nil
	return found
}

// KeepProof calls done once the proof is synced. If that fails, the replica stops.
func (r *Replica) KeepProof(proof []byte, done func()) {
	f := &r.proofs
	f.records, f.waiters = append(f.records, record{body: proof}), append(f.waiters, done)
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
	for _, rec := range records {
		f.end += rec.size()
	}
	mark := f.end
	f.end += proofMark.size()
	r.work(func() error {
		if first { // an earlier process may have left bytes that can be read and are not on the disk
			if err := f.mendLabel(start); err != nil {
				return err
			}
			if err := f.file.rewrite(0, start); err != nil {
				return err
			}
		}
		if err := f.file.writeAndSync(start, records); err != nil {
			return err
		}
		return f.file.write(mark, []record{proofMark})
	}, func() {
		f.writing = false
		for _, done := range waiters {
			done()
		}
		r.writeProofs()
	})
}

// mendLabel keeps the proofs behind a damaged label, with which the file would count as empty.
func (f *proofFile) mendLabel(end int64) error {
	if f.file.labelled || end == f.file.label.size() {
		return nil
	}
	f.file.labelled = true
	if err := f.file.write(end, nil); err != nil { // which drops only a torn tail
		return err
	}
	return f.file.write(0, []record{f.file.label})
}
