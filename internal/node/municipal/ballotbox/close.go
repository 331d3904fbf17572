package ballotbox

import (
	"slices"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// closing is a close, with those of its requests that voters on the roll have signed.
type closing struct {
	lane     int
	requests []federation.Request
}

func (b *Box) checkClose(r *wire.Reader) *closing {
	lane, requests := r.U8(), wire.ReadList(r, MaxRequests, federation.ReadRequest)
	if r.Done() != nil || lane >= len(b.lanes) {
		return nil
	}
	requests = slices.DeleteFunc(requests, func(q federation.Request) bool {
		_, onRoll := b.roll.Index(q.Credential)
		return !onRoll || !q.Lanes.Has(lane) || !b.TakesVoters()
	})
	var batch sig.Batch
	for i := range requests {
		batch.Add(requests[i].Credential, requests[i].Digest(b.manifest, b.office), requests[i].Signature)
	}
	for _, forged := range slices.Backward(batch.Verify()) {
		requests = slices.Delete(requests, forged, forged+1)
	}
	return &closing{lane, requests}
}

func (b *Box) judgeClose(f *finding) []byte {
	if f.closing == nil || b.closed.Has(f.closing.lane) {
		return nil
	}
	return CloseEntry(f.closing.lane, f.closing.requests)
}

// applyClose closes a lane. The members of any run that is still held in it count
// as not served, whether or not the entry names them.
func (b *Box) applyClose(r *wire.Reader) Event {
	lane, requests := r.U8(), wire.ReadList(r, MaxRequests, federation.ReadRequest)
	event := Event{Closed: b.lanes[lane]}
	b.closed |= federation.Lane(lane)
	for _, h := range slices.Clone(b.holds) {
		if !h.Lanes.Has(lane) {
			continue
		}
		requests = append(requests, h.members...)
		if b.settle(h, federation.Lane(lane), false); h.Lanes == 0 {
			// It is issued in no lane, and not void. The office may have read it, and a
			// leader who showed this close to one replica alone could rerun a void run.
			b.runs[h.Spare.Run] = &Run{Stage: Issued, Mixed: h.Spare.Mixed, Bundle: record.NewBundle(h.Spare.Run, 0, nil)}
			event.Runs = append(event.Runs, h.Spare.Run)
		}
	}
	for i := range requests {
		if q := &requests[i]; q.Lanes.Has(lane) && !b.spent[b.voterOf(q)].Has(lane) {
			b.lanes[lane].NotServed(*q)
		}
	}
	return event
}
