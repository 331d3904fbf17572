package canvass

import (
	"strings"

	"referendum/internal/node/returns"
)

// A Mistake is one of the usual faults of a row, in a form that a page can put into its reader's language.
type Mistake struct {
	Kind          MistakeKind
	Field         string // the one to look at, if any
	Stated, Known uint64

	words error // the commands'
}

// A MistakeKind says what is wrong.
type MistakeKind string

// The kinds.
const (
	Missing      MistakeKind = "missing"      // a figure is not given
	PollsOpen    MistakeKind = "pollsOpen"    // it is too early
	WrongSum     MistakeKind = "wrongSum"     // the figures add up to Stated, and there are Known ballots
	TooMany      MistakeKind = "tooMany"      // Stated ballots came from Known residents
	NeedsRecount MistakeKind = "needsRecount" // the return with the number Known says something else
	NeedsReason  MistakeKind = "needsReason"

	UnknownID       MistakeKind = "unknownID"       // a field names no town or office of the manifest
	PartlyUnopened  MistakeKind = "partlyUnopened"  // some ballots are left unopened, and not all
	OverContested   MistakeKind = "overContested"   // more are contested than were received
	GuestCounts     MistakeKind = "guestCounts"     // a town that is counted with another gives figures
	WrongRegistered MistakeKind = "wrongRegistered" // Stated residents are registered for paper, and the office has Known
	CloseToLast     MistakeKind = "closeToLast"     // it is only Known ballots off an earlier count
)

func (m *Mistake) Error() string { return m.words.Error() }
func (m *Mistake) Unwrap() error { return m.words }

// IsTooEarly reports whether an office has not taken a return because a poll of the district is still open.
func IsTooEarly(err error) bool {
	return err != nil && strings.Contains(err.Error(), returns.EmbargoWords)
}
