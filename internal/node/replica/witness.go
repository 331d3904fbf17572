package replica

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/witness"
	"referendum/wire"
)

const witnessVersion = 3 // of a message

// The kinds of message between a replica and a witness of its office.
const (
	kindAsk    = 1 // what do you remember?
	kindTell   = 2 // remember this note
	kindMemory = 3 // the answer to each of the others
	kindFence  = 4 // remember this claim, and that it is a fence
)

// A witnessStore is the part of a replica that remembers other offices' notes. It
// answers from its own file, whether or not its own office has recovered, or
// offices that lost power together would wait for each other.
type witnessStore struct {
	file     *disklog.RecordFile
	end      int64
	offices  []int
	memories []witness.Memory // of each of those, as last told
	written  []witness.Memory // as this process last began to write them; nil before that
	askers   []asker          // to answer once the memories are synced
	writing  bool

	copied      bool // some of a peer's memories have yet to be written
	writingCopy bool // or are being written
}

type asker struct {
	id          federation.ReplicaID
	incarnation uint64
	echo        uint64 // its steady clock when it asked
}

func memoryRecord(office int, m witness.Memory) disklog.Record {
	return disklog.Record{Head: m.Append(wire.AppendU32(nil, office))}
}

// load reads the file. Beside a whole log, no record means that nothing was ever told.
func (w *witnessStore) load(whole bool) error {
	w.memories = slices.Repeat([]witness.Memory{{Known: whole}}, len(w.offices))
	if err := w.scan(); err != nil {
		return w.file.Wrap(err)
	}
	// A power cut tears only the last write, and nobody was answered from that.
	if w.file.OpeningSize()-w.end > w.longestWrite() {
		clear(w.memories)
	}
	if whole {
		return nil
	}
	// A replaced disk must still say so once its log is repaired.
	start := w.end
	return w.file.WriteAndSync(start, w.queue(w.memories))
}

func (w *witnessStore) longestWrite() int64 {
	longest := witness.Note{Signers: witness.MaxAcks}
	return w.file.Start() + int64(len(w.offices))*memoryRecord(0, witness.Memory{Claim: longest, Reached: longest}).Size()
}

// queue returns the records of the memories that this process has yet to write.
func (w *witnessStore) queue(memories []witness.Memory) (records []disklog.Record) {
	for i, m := range memories {
		if w.written == nil || m != w.written[i] {
			records = append(records, memoryRecord(w.offices[i], m))
			w.end += records[len(records)-1].Size()
		}
	}
	return records
}

func (w *witnessStore) scan() (err error) {
	s := w.file.Scan()
	var payload []byte
	for {
		w.end = s.Offset()
		if payload, err = s.Next(payload); payload == nil {
			return err
		}
		in := wire.NewReader(payload)
		i, m := slices.Index(w.offices, in.U32()), witness.ReadMemory(in)
		if i < 0 {
			in.Fail("it is about an office that this replica is no witness of")
		}
		if err := in.Done(); err != nil {
			return fmt.Errorf("the record at byte %d: %w", w.end, err)
		}
		w.memories[i] = m
	}
}

// Outside takes a message of [host.KindWitness]: from a witness of this office,
// or from an office that this replica is a witness of.
func (r *Replica) Outside(from federation.ReplicaID, body []byte) {
	r.guard(func() {
		r.noteFormat(from, body, witnessVersion)
		in := wire.NewReader(body)
		in.Version(witnessVersion)
		var err error
		if kind, incarnation := in.U8(), in.U64(); kind == kindMemory {
			err = r.receiveMemory(from, incarnation, in)
		} else {
			err = r.witness.receive(r.signer.Manifest(), asker{id: from, incarnation: incarnation}, kind, in)
		}
		if err != nil {
			r.host.Log().Warn("dropped a message to or from a witness", "office", from.Office, "replica", from.Replica, "error", err)
		}
	})
}

// outsideHeader starts a message to or from a witness. life is of the process that asks.
func outsideHeader(kind int, incarnation uint64) []byte {
	return wire.AppendU64([]byte{witnessVersion, byte(kind)}, incarnation)
}

func (w *witnessStore) receive(m *federation.Manifest, from asker, kind int, in *wire.Reader) error {
	var told witness.Note
	i := slices.Index(w.offices, from.id.Office)
	switch {
	case i < 0:
		in.Fail("this replica is no witness of that office")
	case kind == kindTell || kind == kindFence:
		told = witness.ReadNote(in)
	case kind != kindAsk:
		in.Fail("unknown kind %d", kind)
	}
	from.echo = in.U64()
	if err := in.Done(); err != nil {
		return err
	}
	next, err := w.memories[i].Accept(checkerOf(m, from.id.Office), told, kind == kindFence)
	if err != nil {
		return err
	}
	w.memories[i] = next
	w.askers = append(slices.DeleteFunc(w.askers, func(a asker) bool { return a.id == from.id }), from)
	return nil
}

// copyMemories takes over what a peer remembers. Otherwise the disks of this office could be put back
// one after another, each once the last was repaired, until none had a note.
func (w *witnessStore) copyMemories(m *federation.Manifest, theirs []witness.Memory) error {
	for i, other := range theirs {
		next, err := w.memories[i].Merge(checkerOf(m, w.offices[i]), other)
		if err != nil {
			return err
		}
		if next != w.memories[i] {
			w.memories[i], w.copied = next, true
		}
	}
	return nil
}

// answerAskers syncs what has changed, and then answers. All that comes in during
// one sync shares the next. A process first syncs the file's last write again, since an
// earlier one may have left bytes that can be read and are not on the disk.
func (r *Replica) answerAskers() {
	w := r.witness
	if w.writing || len(w.askers) == 0 && !w.copied {
		return
	}
	askers, memories, first, start := w.askers, slices.Clone(w.memories), w.written == nil, w.end
	records := w.queue(memories)
	w.askers, w.written, w.writingCopy, w.copied = nil, memories, w.copied, false
	answer := func() {
		w.writing, w.writingCopy = false, false
		for _, a := range askers {
			m := memories[slices.Index(w.offices, a.id.Office)]
			b := wire.AppendU64(m.Append(outsideHeader(kindMemory, a.incarnation)), uint64(r.host.Wall().UnixMicro()))
			r.host.Send(a.id, host.KindWitness, wire.AppendU64(b, a.echo))
		}
	}
	if len(records) == 0 {
		answer()
		return
	}
	w.writing = true
	r.work(func() error {
		if first {
			if err := w.file.Rewrite(max(0, start-w.longestWrite()), start); err != nil {
				return err
			}
			if err := w.file.WriteAndSync(start, nil); err != nil {
				return err
			}
		}
		return w.file.WriteAndSync(start, records)
	}, answer)
}
