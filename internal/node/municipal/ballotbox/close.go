package ballotbox

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// closing is a close or a note of the line, with those of its requests that voters on the roll have signed.
type closing struct {
	lane     int
	closes   time.Time // as its leader knew it
	requests []federation.Request
}

func readClose(r *wire.Reader) (lane int, closes time.Time, requests []federation.Request) {
	return r.U8(), time.UnixMilli(int64(r.U64())), wire.ReadList(r, MaxRequests, federation.ReadRequest)
}

func (b *Box) checkClose(r *wire.Reader) *closing {
	lane, closes, requests := readClose(r)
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
	return &closing{lane, closes, requests}
}

func (b *Box) judgeClose(kind int, f *finding) []byte {
	c := f.closing
	if c == nil || b.closed.Has(c.lane) || c.closes.UnixMilli() != b.Closes(c.lane).UnixMilli() {
		return nil
	}
	return closingEntry(kind, c.lane, c.closes, c.requests)
}

// applyClose closes a lane. The members of any run that is still held in it count
// as not served, whether or not the entry names them.
func (b *Box) applyClose(r *wire.Reader) Event {
	lane, _, requests := readClose(r)
	event := Event{Closed: b.lanes[lane]}
	b.closed |= federation.Lane(lane)
	for _, h := range slices.Clone(b.holds) {
		if !h.Lanes.Has(lane) {
			continue
		}
		requests = append(requests, h.members...)
		b.settle(h, federation.Lane(lane), false)
		if h.Lanes == 0 {
			// It is issued in no lane, and not void. The office may have read it, and a
			// leader who showed this close to one replica alone could rerun a void run.
			b.runs[h.Spare.Run] = &Run{Stage: Issued, Mixed: h.Spare.Mixed, Bundle: record.NewBundle(h.Spare.Run, 0)}
			event.Runs = append(event.Runs, h.Spare.Run)
		}
	}
	for i := range requests {
		if q, voter := &requests[i], b.voterOf(&requests[i]); q.Lanes.Has(lane) && b.Entitled(voter) && !b.spent[voter].Has(lane) {
			b.lanes[lane].NotServed(*q)
			b.left[lane]++
		}
	}
	return event
}
