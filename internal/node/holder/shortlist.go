package holder

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/outbox"
)

const (
	// shortlisted is a majority of six recorders. A town with only three asks them all.
	shortlisted = federation.MaxKeepers/2 + 1
	spares      = federation.MaxKeepers - shortlisted
	// longestShort is how long a list stays short at most.
	longestShort = 3 * time.Second
)

// A Shortlist has the recorders that a town asks to record one batch or one closing.
//
// Each record is an entry in a recorder's log, and at the close all towns want theirs at once. So a town asks only as many
// recorders as it needs, and turns to the spares if those are late. Late means slower than the others: a load that
// they all share would only grow if more were asked. None of this bears on safety, since any question may be lost.
type Shortlist struct {
	host  host.Host
	widen func()

	offices      []int
	began        time.Duration
	timing, wide bool
}

// NewShortlist returns a list that begins with some recorders, or none. It calls widen at most once, when the spares are to be asked.
func NewShortlist(h host.Host, first []int, widen func()) *Shortlist {
	return &Shortlist{host: h, widen: widen, offices: slices.Clone(first), began: h.Now()}
}

// Takes reports whether a recorder is to be asked. It adds the recorder to the list if there is room.
func (s *Shortlist) Takes(office int) bool {
	if slices.Contains(s.offices, office) {
		return true
	}
	if len(s.offices) >= shortlisted && !s.wide && s.host.Now() < s.began+longestShort {
		return false
	}
	s.offices = append(s.offices, office)
	return true
}

// Recorded takes the number of recorders that have given their records. Once the spares could make up
// the rest, the others get as long again as those have taken.
func (s *Shortlist) Recorded(recorders int) {
	if s.timing || recorders+spares < shortlisted {
		return
	}
	s.timing = true
	s.host.After(max(s.host.Now()-s.began, outbox.ShortestPause), func() {
		s.wide = true
		s.widen()
	})
}
