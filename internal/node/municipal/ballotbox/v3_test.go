package ballotbox

import (
	"bytes"
	"slices"
	"testing"

	"referendum/internal/lab/known"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// issueV3 returns the run's entry as release 0.7.0 wrote it.
func (r *run) issueV3() []byte {
	entry := r.issue()
	entry[1] = kindIssueV3
	return entry
}

// repeating returns two runs. The second has ten ballots of the first, and one more tag of it with another envelope.
func repeating() (first, second *run) {
	first, b := newRun(0, 20), newBatch(20, 20)
	for i := range 10 {
		restake(b.Seats[i], copying(first.Seats[i]))
	}
	restake(b.Seats[10], func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
		return first.Seats[10].Ballots[c.Referendum].Token, seal(c)
	})
	return first, mixed(b)
}

// A replica that has lost its effects judges the log again. Its office has signed the bundles of that release.
func TestAStoredRunKeepsItsBundle(t *testing.T) {
	l := newLog(t)
	first, second := repeating()
	l.add(first.issueV3())
	l.add(second.issueV3())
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
	got, signed := l.Run(second.id).Bundle, record.NewBundle(second.id, both, second.Members, covered...)
	if !bytes.Equal(got.Body(), signed.Body()) {
		t.Errorf("the bundle has %d leaves, and is not the signed one of %d", len(got.Leaves), len(signed.Leaves))
	}
}

func expectEveryRepeat(l *log, second *run) {
	l.t.Helper()
	if leaves := len(l.Run(second.id).Bundle.Leaves); leaves != 40 {
		l.t.Errorf("the bundle covers %d ballots, want 40", leaves)
	}
}

func TestALeaderCannotGoBackToTheStoredRule(t *testing.T) {
	l := newLog(t)
	first, second := repeating()
	l.add(first.issue())
	l.add(second.issueV3())
	expectEveryRepeat(l, second)
}

// A leader that has written every run can give them all the form of 0.7.0. This one differs
// from the log of TestAStoredRunKeepsItsBundle only in when it was written, which no log says.
func TestALeaderCannotKeepToTheStoredRule(t *testing.T) {
	known.Bug(t, "leader-keeps-old-bundles", "the bundle covers 34 ballots")
	l := newLog(t)
	first, second := repeating()
	l.add(first.issueV3())
	l.add(second.issueV3())
	expectEveryRepeat(l, second)
}
