package replica

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/wire"
)

// A witness is the part of a replica that remembers other offices' notes. It
// answers from its own file, whether or not its own office has recovered, or
// offices that lost power together would wait for each other.
type witness struct {
	file     *disklog.RecordFile
	end      int64
	offices  []int
	memories []memory // of each of those, as last told
	written  []memory // as this process last began to write them; nil before that
	askers   []asker  // to answer once the memories are synced
	writing  bool

	copied      bool // some of a peer's memories have yet to be written
	writingCopy bool // or are being written
}

type asker struct {
	id   federation.ReplicaID
	life uint64
	echo uint64 // its steady clock when it asked
}

func memoryRecord(office int, m memory) disklog.Record {
	return disklog.Record{Head: m.append(wire.AppendU32(nil, office))}
}

// load reads the file. Beside a whole log, no record means that nothing was ever told.
func (w *witness) load(whole bool) error {
	w.memories = slices.Repeat([]memory{{known: whole}}, len(w.offices))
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

func (w *witness) longestWrite() int64 {
	longest := note{signers: maxWords}
	return w.file.Start() + int64(len(w.offices))*memoryRecord(0, memory{claim: longest, reached: longest}).Size()
}

// queue returns the records of the memories that this process has yet to write.
func (w *witness) queue(memories []memory) (records []disklog.Record) {
	for i, m := range memories {
		if w.written == nil || m != w.written[i] {
			records = append(records, memoryRecord(w.offices[i], m))
			w.end += records[len(records)-1].Size()
		}
	}
	return records
}

func (w *witness) scan() (err error) {
	s := w.file.Scan()
	var payload []byte
	for {
		w.end = s.Offset()
		if payload, err = s.Next(payload); payload == nil {
			return err
		}
		in := wire.NewReader(payload)
		i, m := slices.Index(w.offices, in.U32()), readMemory(in)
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
		if kind, life := in.U8(), in.U64(); kind == kindMemory {
			err = r.receiveMemory(from, life, in)
		} else {
			err = r.witness.receive(r.signer.Manifest(), asker{id: from, life: life}, kind, in)
		}
		if err != nil {
			r.host.Log().Warn("dropped a message to or from a witness", "office", from.Office, "replica", from.Replica, "error", err)
		}
	})
}

// outsideHeader starts a message to or from a witness. life is of the process that asks.
func outsideHeader(kind int, life uint64) []byte {
	return wire.AppendU64([]byte{witnessVersion, byte(kind)}, life)
}

func (w *witness) receive(m *federation.Manifest, from asker, kind int, in *wire.Reader) error {
	var told note
	i := slices.Index(w.offices, from.id.Office)
	switch {
	case i < 0:
		in.Fail("this replica is no witness of that office")
	case kind == kindTell || kind == kindFence:
		told = readNote(in)
	case kind != kindAsk:
		in.Fail("unknown kind %d", kind)
	}
	from.echo = in.U64()
	if err := in.Done(); err != nil {
		return err
	}
	next := w.memories[i].with(told)
	if kind == kindFence {
		next = next.withFence(told)
	}
	if next != w.memories[i] {
		if err := told.check(m, from.id.Office); err != nil {
			return err
		}
		w.memories[i] = next
	}
	w.askers = append(slices.DeleteFunc(w.askers, func(a asker) bool { return a.id == from.id }), from)
	return nil
}

// copyMemories takes over what a peer remembers. Otherwise the disks of this office could be put back
// one after another, each once the last was repaired, until none had a note.
func (w *witness) copyMemories(m *federation.Manifest, theirs []memory) error {
	for i, other := range theirs {
		own := w.memories[i]
		next := own.merged(other)
		for _, n := range []note{next.claim, next.reached} {
			if n != own.claim && n != own.reached {
				if err := n.checkRemembered(m, w.offices[i]); err != nil {
					return err
				}
			}
		}
		if next != own {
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
			b := wire.AppendU64(m.append(outsideHeader(kindMemory, a.life)), uint64(r.host.Wall().UnixMicro()))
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
