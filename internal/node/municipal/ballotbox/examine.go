package ballotbox

import (
	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/record"
)

// A finding is what cryptography says of one entry. That does not depend on what
// other entries may change, so it can be worked out before the entry's turn. A
// field is nil unless the entry is of its kind and its proof holds.
type finding struct {
	hold    *Hold
	opened  *opened
	verdict *record.Outcome
	closing *Close
	order   *record.Order
}

// Examine implements replica.Examiner. It only saves time: Judge finds the same without it.
func (b *Box) Examine(e replica.Entry) (found any, checks []func()) {
	f, check := b.question(e.Data)
	if check == nil {
		return f, nil
	}
	return f, []func(){check}
}

// finding returns an entry's finding, and makes it now if Examine could not.
func (b *Box) finding(e replica.Entry) *finding {
	if f, _ := e.Finding.(*finding); f != nil {
		return f
	}
	f, check := b.question(e.Data)
	if check != nil {
		check()
	}
	if f == nil {
		return &finding{}
	}
	return f
}

// question returns an entry's finding, and the check that fills it if that is yet
// to be done. It returns neither for an issue whose hold is not applied yet.
func (b *Box) question(entry []byte) (f *finding, check func()) {
	kind, run, r := split(entry)
	f = new(finding)
	switch trusted := b.trusted[run]; {
	case kind == kindClose:
		return f, func() { f.closing = b.checkClose(r) }
	case !b.TakesVoters():
	case kind == kindOrder:
		return f, func() { f.order, _ = record.OpenDispatched(b.manifest, r.Rest()) } // a false one changes nothing
	case trusted != nil && (kind == kindHold && trusted.hold != nil || kind == kindVerdict && trusted.verdict != nil):
		return trusted, nil
	case kind == kindHold:
		return f, func() { f.hold = b.checkHold(run, r) }
	case kind == kindVerdict:
		return f, func() { f.verdict = b.checkVerdict(run, r.Rest()) }
	case kind == kindIssue:
		h := b.Hold(run)
		if h == nil {
			return nil, nil
		}
		keys := b.Keys()
		return f, func() { f.opened = b.checkIssue(h, keys, r) }
	}
	return f, nil
}

// voterOf returns the place on the roll of a request that is known to have one.
func (b *Box) voterOf(q *federation.Request) int {
	voter, _ := b.roll.Index(q.Credential)
	return voter
}
