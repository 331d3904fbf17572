package ballotbox

import (
	"maps"
	"slices"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// A Close is a leader's decision to close the referendum in a lane.
type Close struct {
	Lane int
	// Closes is the closing time as the leader knew it. If an extension has moved that, nothing happens.
	Closes time.Time
	// Requests are of the voters who asked in time and were not served.
	Requests []federation.Request
	At       time.Time
	// Uncounted says that others may have been waiting, of whom the leader could not know.
	Uncounted bool
	// CutShort says that there were only signs of that. Uncounted comes before it.
	CutShort bool
	Evening  record.Evening

	unweighed bool                 // it is of a release up to 0.9.0
	seconded  []federation.Request // those of its seconds, which have not been checked
}

// Entry returns the effect that carries c out. Before manifest 6 that is an entry too; see [Close.SecondedEntry].
func (c *Close) Entry() []byte {
	b := wire.AppendU8(head(kindClose, shuffle.RunID{}, len(c.Requests)*federation.RequestSize), c.Lane)
	b = wire.AppendList(wire.AppendU64(b, uint64(c.Closes.UnixMilli())), c.Requests, appendRequest)
	b = wire.AppendBool(wire.AppendU64(b, uint64(c.At.UnixMilli())), c.Uncounted)
	if c.CutShort || !c.unweighed {
		b = wire.AppendBool(wire.AppendBool(b, false), c.CutShort)
	}
	if !c.unweighed {
		b = wire.AppendBool(b, true)
	}
	if !c.unweighed && !c.Evening.IsZero() {
		b = c.Evening.Append(b)
	}
	return b
}

func readClose(r *wire.Reader) *Close {
	c := &Close{Lane: r.U8(), Closes: time.UnixMilli(int64(r.U64())), Requests: wire.ReadList(r, MaxRequests, federation.ReadRequest)}
	if r.Len() > 0 { // an entry of release 0.6.0 ends before these
		c.At, c.Uncounted = time.UnixMilli(int64(r.U64())), r.Bool()
	}
	if r.Len() > 0 {
		r.Bool() // release 0.8.0 said here whether a relay had answered
	}
	if r.Len() > 0 {
		c.CutShort = r.Bool()
	}
	c.unweighed = r.Len() == 0 || !r.Bool()
	if r.Len() > 0 {
		c.Evening = record.ReadEvening(r)
	}
	return c
}

// An End is how a lane closed.
type End struct {
	At        time.Time
	Uncounted bool
	CutShort  bool
	Weighed   bool // its mark is only of the entitled; see [record.Box.Weigh]
}

// End returns how a closed lane closed.
func (b *Box) End(lane int) End { return b.ends[lane] }

// Listed returns the closed lanes that count a voter as not served.
func (b *Box) Listed(voter int) federation.Lanes { return b.listed[voter] }

// checkClose returns a close with those of its requests that voters on the roll have signed.
func (b *Box) checkClose(r *wire.Reader) *Close {
	c := readClose(r)
	if r.Done() != nil || c.Lane >= len(b.lanes) || c.At.UTC().Year() < 1 || c.At.UTC().Year() > 9999 || !c.Evening.IsValid() { // a seal can say no other
		return nil
	}
	requests := slices.DeleteFunc(c.Requests, func(q federation.Request) bool {
		_, onRoll := b.roll.Index(q.Credential)
		return !onRoll || !q.Lanes.Has(c.Lane) || b.manifest.Version < federation.MixVersion
	})
	c.Requests = b.genuine.keep(b.manifest, b.office, requests)
	return c
}

func (b *Box) judgeClose(f *finding) []byte {
	c := f.closing
	if c == nil || b.closed.Has(c.Lane) || c.Closes.UnixMilli() != b.Closes(c.Lane).UnixMilli() {
		return nil
	}
	whole := *c
	leftOut, isAll := b.leftOut(c)
	whole.Requests, whole.Uncounted = append(slices.Clip(c.Requests), leftOut...), c.Uncounted || !isAll
	return whole.Entry()
}

// leftOut returns the genuine requests of voters whom a close does not list, although its seconds do or, under manifest 6,
// the log does. The effect must fit an entry too, so they may not be all.
func (b *Box) leftOut(c *Close) (requests []federation.Request, isAll bool) {
	waiters := map[int][]federation.Request{}
	if b.manifest.Version >= federation.LineageVersion {
		waiters = b.Waiters(c.Lane)
	}
	for _, q := range c.seconded {
		voter, onRoll := b.roll.Index(q.Credential)
		if onRoll && (q.Lanes &^ b.Settled(voter)).Has(c.Lane) {
			waiters[voter] = append(waiters[voter], q)
		}
	}
	for _, q := range c.Requests {
		delete(waiters, b.voterOf(&q))
	}
	for _, voter := range slices.Sorted(maps.Keys(waiters)) {
		if !b.Cheated(voter) && b.EntitledIn(voter).Has(c.Lane) {
			requests = append(requests, waiters[voter]...)
		}
	}
	isAll, room := len(requests) <= MaxRequests, MaxRequests-len(c.Requests)
	requests = new(genuineRequests).keep(b.manifest, b.office, requests[:min(len(requests), MaxRequests)])
	return requests[:min(len(requests), room)], isAll && len(requests) <= room
}

func (b *Box) applyClose(r *wire.Reader) Event {
	c := readClose(r)
	c.Uncounted = c.Uncounted || b.withdrawn() // anybody may have been turned away since
	lane, requests := c.Lane, c.Requests
	b.ends[lane] = End{
		At: c.At, Uncounted: c.Uncounted, CutShort: c.CutShort && !c.Uncounted && b.manifest.HasPools(),
		Weighed: (c.Uncounted || c.CutShort) && !c.unweighed && b.manifest.HasPools(),
	}
	b.closed |= federation.Lane(lane)
	b.lanes[lane].Recall(c.Evening)
	b.orders.lanes[lane].Close()
	requests = append(requests, b.closeV2(lane)...)
	cut := b.closePool(lane)
	for _, q := range requests {
		if voter := b.voterOf(&q); q.Lanes.Has(lane) && b.EntitledIn(voter).Has(lane) && !b.spent[voter].Has(lane) {
			b.lanes[lane].NotServed(q)
			b.listed[voter] |= federation.Lane(lane)
		}
	}
	return Event{Closed: b.lanes[lane], Cut: cut, Complete: b.complete(lane)}
}
