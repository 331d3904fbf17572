package proposer

import (
	"errors"
	"slices"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/node/replica"
)

// A fakeLog takes every entry, unless it is set to refuse them.
type fakeLog struct {
	entries []string
	refusal error
}

func (l *fakeLog) propose(entry []byte) error {
	if l.refusal == nil {
		l.entries = append(l.entries, string(entry))
	}
	return l.refusal
}

// expect takes all entries since its last call.
func (l *fakeLog) expect(t *testing.T, entries ...string) {
	t.Helper()
	if !slices.Equal(l.entries, entries) {
		t.Errorf("the log got %q, and not %q", l.entries, entries)
	}
	l.entries = nil
}

func leading(term uint64) replica.Status {
	return replica.Status{Ready: true, Leading: true, Term: term}
}

func TestAnEntryIsProposedAgainOnlyOnceItIsAppliedOrMayBeLost(t *testing.T) {
	for event, c := range map[string]struct {
		happen func(*Proposer)
		again  []string
	}{
		"another entry is applied": {func(p *Proposer) { p.Applied([]byte("b")) }, nil},
		"the term goes on":         {func(p *Proposer) { p.Changed(leading(1)) }, nil},
		"it is applied":            {func(p *Proposer) { p.Applied([]byte("a")) }, []string{"a"}},
		"a new term begins":        {func(p *Proposer) { p.Changed(leading(2)) }, []string{"a"}},
		"the leader steps down":    {func(p *Proposer) { p.Changed(replica.Status{Term: 1}) }, []string{"a"}},
	} {
		t.Run(event, func(t *testing.T) {
			log := new(fakeLog)
			p := New(log.propose)
			p.Changed(leading(1))
			must.Do(p.Once([]byte("a")))
			log.expect(t, "a")
			if c.happen(p); c.again != nil && len(p.entries) > 0 {
				t.Error("the entry is kept in memory")
			}
			must.Do(errors.Join(p.Once([]byte("a")), p.Once([]byte("a"))))
			log.expect(t, c.again...)
		})
	}
}

func TestAnEntryThatTheLogDidNotTakeIsNotUnderWay(t *testing.T) {
	log := &fakeLog{refusal: replica.ErrBusy}
	p := New(log.propose)
	if err := p.Once([]byte("a")); !errors.Is(err, replica.ErrBusy) || p.UnderWay("a") {
		t.Errorf("under way: %v, after the error %v", p.UnderWay("a"), err)
	}
}

func TestAnEntryIsLeftOutOnlyIfAllItsSubjectsAreUnderWay(t *testing.T) {
	log := new(fakeLog)
	p := New(log.propose)
	must.Do(p.OnceFor([]byte("x and y"), "x", "y"))
	must.Do(p.OnceFor([]byte("y, signed by others"), "y"))
	must.Do(p.OnceFor([]byte("y and z"), "y", "z"))
	log.expect(t, "x and y", "y and z")
	if p.Applied([]byte("x and y")); p.UnderWay("x") || !p.UnderWay("z") {
		t.Error("an applied entry does not end just its own subjects")
	}
}
