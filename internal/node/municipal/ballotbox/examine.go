package ballotbox

import (
	"cmp"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/record"
)

// A finding is what cryptography says of one entry. That does not depend on what
// other entries may change, so it can be worked out before the entry's turn. A
// field is nil unless the entry is of its kind and its proof holds.
type finding struct {
	issue   *issue
	lodged  *lodged
	verdict *record.Outcome
	closing *Close
	order   *record.Order
	mix     *mix
	lost    *lostBatch
}

// Examine implements replica.Examiner. It only saves time: Judge finds the same without it.
func (b *Box) Examine(e replica.Entry) (found any, checks []func()) { return b.question(e) }

// finding returns an entry's finding, and makes it now if Examine could not.
func (b *Box) finding(e replica.Entry) *finding {
	if f, _ := e.Finding.(*finding); f != nil {
		return f
	}
	f, checks := b.question(e)
	for _, check := range checks {
		check()
	}
	return cmp.Or(f, new(finding))
}

// question returns an entry's finding, and the checks that are yet to fill it. It
// returns neither for a run or for lodgements while the office's keys are not applied.
func (b *Box) question(e replica.Entry) (f *finding, checks []func()) {
	kind, run, r := split(e.Data)
	f, trusted := new(finding), b.trusted[run]
	if run.Term() != e.Term {
		trusted = nil
	}
	switch {
	case kind == kindClose:
		return f, []func(){func() { f.closing = b.checkClose(r) }}
	case kind == kindSecondedClose:
		return f, []func(){func() { f.closing = b.checkSeconded(e.Term, r) }}
	case b.manifest.Version < federation.MixVersion:
	case kind == kindOrder, kind == kindWithdrawal:
		return f, []func(){func() { f.order, _ = record.OpenDispatched(b.manifest, r.Rest()) }} // a false one changes nothing
	case kind == kindVerdict && trusted != nil && trusted.verdict != nil:
		return trusted, nil
	case kind == kindVerdict:
		return f, []func(){func() { f.verdict = b.checkVerdict(run, r.Rest()) }}
	case kind == kindLostBatch:
		return f, []func(){func() { f.lost = b.checkLostBatch(r) }}
	case kind == kindLodge && b.manifest.HasPools():
		if b.keys == nil {
			return nil, nil
		}
		f.lodged, checks = b.questionLodged(e.Data, r)
	case kind != kindIssue && kind != kindIssueV3 && kind != kindMixed:
	case b.keys == nil:
		return nil, nil
	case kind == kindMixed:
		return f, []func(){func() { f.mix = b.checkMixed(run, r.Rest()) }}
	case trusted != nil && trusted.issue != nil:
		f.issue, checks = b.questionIssue(r, trusted.issue.result)
	default:
		f.issue, checks = b.questionIssue(r, nil)
	}
	return f, checks
}

// voterOf returns the place on the roll of a request that is known to have one.
func (b *Box) voterOf(q *federation.Request) int {
	voter, _ := b.roll.Index(q.Credential)
	return voter
}
