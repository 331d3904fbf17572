package replica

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
}

func (f *proofFile) load() error {
	for s := f.file.scan(); ; {
		f.end = s.offset
		payload, err := s.next(nil)
		if payload == nil {
			return f.file.wrap(err)
		}
		f.found = append(f.found, payload)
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
	r.work(func() error {
		if first { // an earlier process may have left bytes that can be read and are not on the disk
			if err := f.file.rewrite(0, start); err != nil {
				return err
			}
		}
		return f.file.writeAndSync(start, records)
	}, func() {
		f.writing = false
		for _, done := range waiters {
			done()
		}
		r.writeProofs()
	})
}
