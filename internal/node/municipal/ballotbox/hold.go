package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// A Hold is a run whose entitlements are spent and whose ballots are not read yet.
type Hold struct {
	Spare *shuffle.Spare
	// Lanes are the spare's, less any that closed while no relay could be reached.
	// They are the only part that changes.
	Lanes federation.Lanes

	transcript  merkle.Hash
	polynomials []shuffle.Polynomial // for each lane of the spare
	members     []federation.Request
}

// NewHold returns the hold of a transcript and a spare that are known to fit.
func NewHold(spare *shuffle.Spare, transcript []byte, result *shuffle.Result) *Hold {
	return &Hold{spare, spare.Lanes, record.HashTranscript(transcript), result.Polynomials, result.Requests}
}

// Trust spares the leader from checking a hold that it has just made. Only that
// leader writes entries of the run's term, so the entry that Judge meets is this one.
func (b *Box) Trust(h *Hold) { b.trusted[h.Spare.Run] = &finding{hold: h} }

// Holds returns the held runs, in the order of the log. The slice is good until the next entry.
func (b *Box) Holds() []*Hold { return b.holds }

// Hold returns the hold of a run, or nil if it is not at that stage.
func (b *Box) Hold(run shuffle.RunID) *Hold {
	if i := slices.IndexFunc(b.holds, func(h *Hold) bool { return h.Spare.Run == run }); i >= 0 {
		return b.holds[i]
	}
	return nil
}

func (b *Box) checkHold(run shuffle.RunID, r *wire.Reader) *Hold {
	spare, err := shuffle.ParseSpare(r.Bytes(maxField))
	if err != nil || spare.Run != run {
		return nil
	}
	transcript := r.Rest()
	result, err := shuffle.CheckTranscript(b.manifest, b.office, b.roll, transcript)
	if err != nil || spare.Check(b.manifest, b.office, &result) != nil {
		return nil
	}
	return NewHold(spare, transcript, &result)
}

// judgeHold voids a run whose hold is false or comes too late. Nothing of it has been read yet.
func (b *Box) judgeHold(term uint64, run shuffle.RunID, f *finding) []byte {
	if b.runs[run] != nil || run.Term() != term {
		return nil
	}
	h := f.hold
	if h == nil || h.Lanes&b.closed != 0 || record.Encrypted(b.manifest) && b.Keys() == nil || slices.ContainsFunc(h.members, func(q federation.Request) bool {
		voter := b.voterOf(&q)
		return !b.Entitled(voter) || b.spent[voter]&q.Lanes&h.Lanes != 0
	}) {
		return head(kindVoid, run, 0)
	}
	spare := h.Spare.Append(nil)
	effect := wire.AppendBytes(head(kindHold, run, len(spare)+len(h.members)*(federation.RequestSize+16*len(h.polynomials))+256), spare)
	effect = append(effect, h.transcript[:]...)
	for _, p := range h.polynomials {
		effect = p.Append(effect)
	}
	return wire.AppendList(effect, h.members, appendRequest)
}

func (b *Box) applyHold(index uint64, r *wire.Reader) {
	spare, err := shuffle.ParseSpare(r.Bytes(maxField))
	if err != nil {
		r.Fail("%v", err)
		return
	}
	h := &Hold{Spare: spare, Lanes: spare.Lanes}
	r.Fill(h.transcript[:])
	for range spare.Lanes.Len() {
		h.polynomials = append(h.polynomials, shuffle.ReadPolynomial(r))
	}
	h.members = wire.ReadList(r, federation.MaxBatch, federation.ReadRequest)
	for i := range h.members {
		if voter, lanes := b.voterOf(&h.members[i]), h.members[i].Lanes&h.Lanes; lanes != 0 {
			b.spent[voter] |= lanes
			b.reserved[voter] |= lanes
		}
	}
	b.runs[spare.Run], b.holds = &Run{Stage: Held, Mixed: spare.Mixed, index: index}, append(b.holds, h)
}

// settle ends the hold of some lanes. Their entitlements stay spent, or come back.
func (b *Box) settle(h *Hold, lanes federation.Lanes, spend bool) {
	for i := range h.members {
		voter, own := b.voterOf(&h.members[i]), h.members[i].Lanes&lanes
		if b.reserved[voter] &^= own; b.reserved[voter] == 0 {
			delete(b.reserved, voter)
		}
		if !spend {
			b.spent[voter] &^= own
		}
	}
	if h.Lanes &^= lanes; h.Lanes == 0 {
		b.holds = slices.DeleteFunc(b.holds, func(other *Hold) bool { return other == h })
	}
}
