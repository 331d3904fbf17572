package guestbook

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

// expectSent takes the notes for a replica, which must ask it to answer for so many joins, and give it so many more.
func (d *desk) expectSent(to, asked, given int, when string) {
	d.Helper()
	got := make([]int, 2)
	for _, note := range d.book.Outbox.Take(to) {
		switch note.Kind {
		case door.Entered:
			got[0] += len(parseEntered(note.Body))
		case door.Unlogged:
			got[1] += len(parseRecords(note.Body))
		}
	}
	if want := []int{asked, given}; !slices.Equal(got, want) {
		d.Errorf("%s replica %d is asked about and given %v joins, want %v", when, to, got, want)
	}
}

// newBusyDesk has just had a join, for which replica 2 has answered at once.
func newBusyDesk(t *testing.T, leader int) *desk {
	d := newDesk(t, leader)
	d.book.Enter(d.join(0), func() {})
	d.expectSent(1, 1, 0, "for a lone join")
	d.expectSent(2, 1, 0, "for a lone join")
	d.clock.Run(time.Millisecond)
	d.acknowledge(2, d.join(0))
	return d
}

func TestJoinsThatComeCloseTogetherLeaveTogetherAndOneBookAnswers(t *testing.T) {
	d, kept := newBusyDesk(t, 0), 0
	for voter := 1; voter <= 3; voter++ {
		d.book.Enter(d.join(voter), func() { kept++ })
	}
	d.clock.Run(timing.BriskBeat - time.Millisecond)
	d.expectSent(2, 0, 0, "before the beat")
	if d.book.file.next != nil || d.book.file.writing != nil {
		t.Error("the door's own book has waited too")
	}
	d.clock.Run(2 * time.Millisecond)
	d.expectSent(1, 0, 3, "at the beat")
	d.expectSent(2, 3, 0, "at the beat")
	if kept != 0 {
		t.Errorf("%d joins count as kept in one book", kept)
	}
	for voter := 1; voter <= 3; voter++ {
		d.acknowledge(2, d.join(voter))
	}
	if d.clock.Run(time.Second); kept != 3 {
		t.Errorf("%d joins are kept", kept)
	}
	d.expectSent(1, 0, 0, "after a prompt answer")
}

func TestAllBooksAreAskedOnceTheUsualOneIsLate(t *testing.T) {
	d, kept := newBusyDesk(t, 0), 0
	d.book.Enter(d.join(1), func() { kept++ })
	d.book.Hurry()
	d.expectSent(1, 0, 1, "at first")
	d.clock.Run(promptly + time.Millisecond)
	d.expectSent(1, 1, 0, "once the other is late")
	if d.acknowledge(1, d.join(1)); kept != 1 {
		t.Error("the spared book's answer does not count")
	}
	d.book.Enter(d.join(2), func() {})
	d.book.Hurry()
	d.expectSent(1, 1, 0, "for the next join")
}

func TestAFollowersDoorGivesTheLeaderEachJoinAtOnce(t *testing.T) {
	d := newBusyDesk(t, 1)
	d.book.Enter(d.join(1), func() {})
	d.expectSent(1, 0, 1, "before the beat")
	d.expectSent(2, 0, 0, "before the beat")
}
