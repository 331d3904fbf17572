package holder

import (
	"errors"
	"slices"

	"referendum/federation"
	"referendum/internal/base/dense"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// An office that got two overlapping batches mixed could link the voters who are in both. So a
// batch is mixed only once most holders have recorded it, and a holder records no credential
// twice. Any two majorities share a holder.
//
// Positions play no part here, so a holder that has missed a batch can record the next.

// BatchMark is the first byte of the entry that records a batch, and of its effect.
const BatchMark = 0x85

// Window is how many batches of one lane an office works on at once.
const Window = 8

// maxWaiting bounds what a holder keeps for one lane: the batches on their way into its log,
// and those that one replica waits for. It leaves room for questions that have been overtaken.
const maxWaiting = 2 * Window

// A batch is what a holder needs of a checked [record.Cut].
type batch struct {
	subject
	id     sig.Digest
	spends []sig.PublicKey
	signed federation.Statement
}

// A history is the batches of one office in one referendum, under whatever key set.
type history struct {
	// The applied state.
	ids     []sig.Digest          // in the order of the log
	indexes map[sig.Digest]uint64 // of their entries
	// lodgers numbers the credentials that have lodged at the office. All its histories share that, since most voters answer all questions.
	lodgers *dense.Set[sig.PublicKey]
	places  []int32 // by such a number: the place in ids of its batch, from 1

	pending []*batch // on their way into the log
	awaited map[federation.ReplicaID][]sig.Digest
}

func (h *Holder) history(s subject) *history {
	if h.histories[s] == nil {
		if h.lodgers[s.office] == nil {
			h.lodgers[s.office] = new(dense.Set[sig.PublicKey])
		}
		h.histories[s] = &history{
			indexes: map[sig.Digest]uint64{}, lodgers: h.lodgers[s.office], awaited: map[federation.ReplicaID][]sig.Digest{},
		}
	}
	return h.histories[s]
}

func (y *history) has(id sig.Digest) bool { return y.indexes[id] != 0 }

func (y *history) isPending(id sig.Digest) bool {
	return slices.ContainsFunc(y.pending, func(b *batch) bool { return b.id == id })
}

// placeOf returns the place in ids of the batch that has a credential, if one does.
func (y *history) placeOf(credential sig.PublicKey) (place int, spent bool) {
	number, known := y.lodgers.Find(credential)
	if !known || number >= len(y.places) {
		return 0, false
	}
	return int(y.places[number]) - 1, y.places[number] > 0
}

// spend notes that the next batch has a credential.
func (y *history) spend(credential sig.PublicKey) {
	number, known := y.lodgers.Find(credential)
	if !known {
		number = y.lodgers.Len()
		y.lodgers.Add(credential)
	}
	if lacking := number + 1 - len(y.places); lacking > 0 {
		y.places = append(y.places, make([]int32, lacking)...)
	}
	y.places[number] = int32(len(y.ids) + 1)
}

// overlap returns a recorded batch that shares a credential with b. If b is recorded, that is b itself.
func (y *history) overlap(b *batch) (id sig.Digest, found bool) {
	for _, credential := range b.spends {
		if place, spent := y.placeOf(credential); spent {
			return y.ids[place], true
		}
	}
	return sig.Digest{}, false
}

// await notes that a replica waits for the record of a batch.
func (y *history) await(asker federation.ReplicaID, id sig.Digest) {
	if ids := y.awaited[asker]; !slices.Contains(ids, id) {
		y.awaited[asker] = append(ids[max(0, len(ids)+1-maxWaiting):], id)
	}
}

// askedForRecord answers at once unless the batch is on its way into the log, and again once it is there.
func (h *Holder) askedForRecord(from federation.ReplicaID, q Message) error {
	if len(q.Body) != len(sig.Digest{}) || !h.m.Offices[from.Office].Holds(q.Referendum) {
		return errors.New("it names no batch of one of its referenda")
	}
	id, y := sig.Digest(q.Body), h.history(subject{from.Office, q.Referendum})
	if y.has(id) {
		h.tellRecord(from, q.Referendum, id, id)
		return nil
	}
	y.await(from, id)
	if y.isPending(id) {
		h.batchBacklog.Resend()
	} else if h.ready {
		h.answer(from, q, id[:])
	}
	return nil
}

// tellRecord answers a question about one batch with the record of that one, or of one that overlaps it.
// Only a replica that has caught up signs.
func (h *Holder) tellRecord(to federation.ReplicaID, referendum int, asked, recorded sig.Digest) {
	if h.ready {
		signed := h.Signer.Statement(record.PurposeCutRecord, recorded[:])
		h.answer(to, Message{Topic: BatchRecord, Referendum: referendum}, signed.Append(asked[:]))
	}
}

// tellLastBatches answers a town that has lost entries. Any batch may be among those, so it names them all. If the town names one, it shows that.
func (h *Holder) tellLastBatches(to federation.ReplicaID, q Message) {
	if len(q.Body) == len(sig.Digest{}) {
		h.readShown(to, subject{to.Office, q.Referendum}, sig.Digest(q.Body), func(shown []byte) {
			h.answer(to, Message{Topic: Batch, Referendum: q.Referendum}, shown)
		})
	} else if h.ready {
		var body []byte
		for _, id := range h.Batches(to.Office, q.Referendum) {
			body = append(body, id[:]...)
		}
		h.answer(to, q, body)
	}
}

// checkBatch is costly, and may run outside any turn. It is the same test that auditors make, and
// knows nothing of cancellations: a stricter one than the office's would let one voter block a lane.
func (h *Holder) checkBatch(shown []byte) (*batch, error) {
	type outcome struct {
		batch *batch
		err   error
	}
	checked := sig.Remember(h.Memo, sig.Hash(h.m.MemoScope(), "memo shown cut", shown), func() outcome {
		lane, cut, err := record.OpenShownCut(h.m, shown, h.Memo)
		if err != nil {
			return outcome{err: err}
		}
		signed := federation.Statement{Office: cut.Office, Body: record.CutBody(lane, cut.Batch), Signatures: cut.Signatures}
		return outcome{batch: &batch{subject{lane.Office(), lane.Referendum()}, lane.BatchID(cut.Batch), cut.Spends(), signed}}
	})
	if checked.err == nil && !h.m.RecordsFor(h.self, checked.batch.office) {
		return nil, errors.New("the batch is of an office whose keys this one does not hold")
	}
	return checked.batch, checked.err
}

// takeBatch checks a batch in the background, and tries to get it into the log. It may come from
// its own office, from another holder or from a replica of this one, since it proves itself.
func (h *Holder) takeBatch(from federation.ReplicaID, shown []byte) {
	var b *batch
	var err error
	h.tasks.add(source{from, Batch}, task{shown, func() { b, err = h.checkBatch(shown) }, func() {
		if err != nil {
			h.Host.Log().Warn("refused a batch of lodgements", "from", h.m.ReplicaName(from), "error", err)
			return
		}
		h.admit(from, b, shown)
	}})
}

func (h *Holder) admit(from federation.ReplicaID, b *batch, shown []byte) {
	y := h.history(b.subject)
	switch recorded, overlaps := y.overlap(b); {
	case overlaps && from.Office == b.office:
		h.tellRecord(from, b.referendum, b.id, recorded)
	case from.Office == b.office && h.m.CheckFresh(record.PurposeCut, b.signed, h.Memo) != nil: // the office signs it anew
	case !overlaps && !y.isPending(b.id) && len(y.pending) < maxWaiting:
		y.pending = append(y.pending, b)
		h.batchBacklog.Offer(b.id, append([]byte{BatchMark}, shown...))
	}
}

// A finding is the outcome of an entry's check. It has no batch if the entry is false.
type finding struct{ batch *batch }

// Examine implements replica.Examiner for entries that begin with BatchMark.
func (h *Holder) Examine(e replica.Entry) (any, []func()) {
	f := new(finding)
	return f, []func(){func() { f.batch, _ = h.checkBatch(e.Data[1:]) }} // a false one changes nothing
}

func (h *Holder) judgeBatch(e replica.Entry) []byte {
	f, examined := e.Finding.(*finding)
	if !examined {
		f = new(finding)
		f.batch, _ = h.checkBatch(e.Data[1:]) // a false one changes nothing
	}
	b := f.batch
	if b == nil {
		return nil
	}
	if _, overlaps := h.history(b.subject).overlap(b); overlaps {
		return nil
	}
	effect := append(wire.AppendU32(wire.AppendU32([]byte{BatchMark}, b.office), b.referendum), b.id[:]...)
	for _, credential := range b.spends {
		effect = append(effect, credential[:]...)
	}
	return effect
}

// applyBatch is the only place where a history grows.
func (h *Holder) applyBatch(index uint64, effect []byte) {
	r := wire.NewReader(effect[1:])
	s := subject{r.U32(), r.U32()}
	id, y := sig.Digest(r.Take(len(sig.Digest{}))), h.history(s)
	for credential := range slices.Chunk(r.Rest(), len(sig.PublicKey{})) {
		y.spend(sig.PublicKey(credential))
	}
	y.ids, y.indexes[id] = append(y.ids, id), index

	var stillPending []*batch
	for _, b := range y.pending {
		if _, overlaps := y.overlap(b); overlaps {
			h.batchBacklog.Settle(b.id)
		} else {
			stillPending = append(stillPending, b)
		}
	}
	y.pending = stillPending
	for i := range h.m.Offices[s.office].Replicas {
		if asker := (federation.ReplicaID{Office: s.office, Replica: i}); slices.Contains(y.awaited[asker], id) {
			h.tellRecord(asker, s.referendum, id, id)
		}
	}
	if h.ready {
		h.mentionLater(s, id)
	}
}

// Batches returns the ids of the batches that the log has for an office and referendum.
// The slice is only ever appended to.
func (h *Holder) Batches(office, referendum int) []sig.Digest {
	if y := h.histories[subject{office, referendum}]; y != nil {
		return y.ids
	}
	return nil
}

// ShownCut returns a function that reads a recorded batch from the disk, as [record.ShowCut]
// encodes it, or nil. The function may be called outside any turn.
func (h *Holder) ShownCut(office, referendum int, id sig.Digest) func() ([]byte, error) {
	y := h.histories[subject{office, referendum}]
	if y == nil || !y.has(id) {
		return nil
	}
	read := h.Entry(y.indexes[id])
	return func() ([]byte, error) {
		entry, err := read()
		if err != nil {
			return nil, err
		}
		return entry[1:], nil
	}
}
