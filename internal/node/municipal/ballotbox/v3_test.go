package ballotbox

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/sig"
)

// storedTown has the manifest's version of releases 0.7.0 and 0.8.0.
var storedTown = sync.OnceValue(func() *federationtest.Federation { return townUnder(federation.KeysVersion) })

func newStoredLog(t *testing.T) *log {
	keys := recordtest.KeySet(storedTown(), 0)
	return newLogOf(t, func() *Box { return boxOf(storedTown(), keys) })
}

// addV3 logs a run's entry as release 0.7.0 wrote it.
func (l *log) addV3(r *run) {
	entry := l.IssueEntry(&r.Issue)
	entry[1] = kindIssueV3
	l.add(entry)
}

// repeating returns two runs. The second has ten ballots of the first, and one more tag of it with another envelope.
func repeating(f *federationtest.Federation) (first, second *run) {
	first, b := mixed(batchOf(f, 0, 20)), batchOf(f, 20, 20)
	for i := range 10 {
		restake(f.Manifest, b.Seats[i], copying(f.Manifest, first.Seats[i]))
	}
	restake(f.Manifest, b.Seats[10], func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
		return first.Seats[10].Ballots[c.Referendum].Token, seal(f.Manifest, c)
	})
	return first, mixed(b)
}

// A replica that has lost its effects judges the log again. Its office has signed the bundles of that release.
func TestAStoredRunKeepsItsBundle(t *testing.T) {
	l := newStoredLog(t)
	first, second := repeating(storedTown())
	l.addV3(first)
	l.addV3(second)
	var covered []record.Ballot
	for lane := range both.All() {
		var repeats []record.Ballot
		for _, s := range first.Seats[:10] {
			repeats = append(repeats, s.Ballots[lane])
		}
		slices.SortFunc(repeats, func(a, b record.Ballot) int { return bytes.Compare(a.Token[:], b.Token[:]) })
		covered = append(covered, repeats[:8]...)
	}
	for _, s := range second.Seats[11:] {
		covered = append(covered, s.Ballots...)
	}
	got, signed := l.Bundle(second.id), record.NewBundle(second.id, both, second.Members, covered...)
	if !bytes.Equal(got.Body(), signed.Body()) {
		t.Errorf("the bundle has %d leaves, and is not the signed one of %d", len(got.Leaves), len(signed.Leaves))
	}
}

func TestALeaderCannotGoBackToTheStoredRule(t *testing.T) {
	l := newStoredLog(t)
	first, second := repeating(storedTown())
	l.add(l.IssueEntry(&first.Issue))
	l.addV3(second)
	if leaves := len(l.Bundle(second.id).Leaves); leaves != 40 {
		t.Errorf("the bundle covers %d ballots, want 40", leaves)
	}
}

// No log says when it was written, but no vote under today's manifest has a run of 0.7.0.
func TestALeaderCannotKeepToTheStoredRule(t *testing.T) {
	l := newLog(t)
	first, second := repeating(town())
	for _, r := range []*run{first, second} {
		l.addV3(r)
		l.expect(r, Unknown, 0)
	}
}
