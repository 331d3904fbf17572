package audit

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"referendum/api"
	"referendum/record"
)

// A Report is the result of an audit.
type Report struct {
	// Seals are those whose office passed every check, by referendum and then
	// office.
	Seals []*record.SignedSeal
	// Findings is empty if the audit passed. The gravest come first.
	Findings []Finding
	// Notes tell of what is in order but worth knowing, such as an office
	// recorded as failed.
	Notes []string
	// ByReplaced has the texts of the documents that count although a key that signed them has been replaced.
	ByReplaced []string
	// AsOf says how far an archive's returns and certificates go. It is empty if the offices themselves were read.
	AsOf []AsOf
	// Changes lists the sealed logs that hold officials' orders.
	Changes []Changes
	// KeptOut counts the notices of voters who say that they were kept out, by referendum and then
	// municipal office. It lacks the offices that showed no list. See [record.Canvass.SumKeptOut].
	KeptOut map[int]map[int]uint64
	// Late counts likewise what orders have done after the close. It lacks the offices that owe a record of them and showed none.
	Late map[int]map[int]record.Amended
	// Voided has, by referendum, the towns whose late orders are known; see [record.DroppedMayGiveWay].
	Voided map[int]record.Voided

	Ballots, Batches, Blames int64
	Bytes                    int64         // read from the source
	CPU                      time.Duration // used by the whole process meanwhile
	Elapsed                  time.Duration

	papers map[place]Paper // nil in a vote that takes no returns
}

// A Kind says what sort of fault a Finding is. The gravest has the lowest value.
type Kind int

const (
	// Invalid data is what the office signed, and breaks a rule.
	Invalid Kind = iota + 1
	// Altered data is not what the office signed.
	Altered
	// Unreachable data could not be had. That says nothing against it.
	Unreachable
	// Unsealed means that the office says that it has no total yet.
	Unsealed
)

func (k Kind) String() string {
	return [...]string{Invalid: "invalid", Altered: "altered", Unreachable: "unreachable", Unsealed: "not sealed"}[k]
}

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// A Finding is one reason why an audit did not pass.
type Finding struct {
	Kind       Kind   `json:"kind"`
	Office     string `json:"office"`
	Referendum string `json:"referendum,omitempty"` // empty for the roll and for blame
	Entry      *int   `json:"entry,omitempty"`      // index in the sealed log
	Detail     string `json:"detail"`
}

func (f Finding) String() string {
	place := []string{"office " + f.Office}
	if f.Referendum != "" {
		place = append(place, "referendum "+f.Referendum)
	}
	if f.Entry != nil {
		place = append(place, fmt.Sprint("entry ", *f.Entry))
	}
	return fmt.Sprintf("%v: %s: %s", f.Kind, strings.Join(place, ", "), f.Detail)
}

// Wrong reports whether the audit found data that is invalid or altered, and
// not merely missing.
func (r *Report) Wrong() bool {
	return slices.ContainsFunc(r.Findings, func(f Finding) bool { return f.Kind <= Altered })
}

// Proven returns the seals whose totals were recounted down to the ballots: all
// that they count is among the report's seals too.
func (r *Report) Proven() []*record.SignedSeal {
	passed := map[place]*record.SignedSeal{}
	for _, seal := range r.Seals {
		passed[place{seal.Office, seal.Referendum}] = seal
	}
	var unproven func(*record.SignedSeal) bool
	unproven = func(seal *record.SignedSeal) bool {
		return seal == nil || slices.ContainsFunc(seal.Slots, func(slot record.Slot) bool {
			return !slot.Failed && unproven(passed[place{slot.Office, seal.Referendum}])
		})
	}
	return slices.DeleteFunc(slices.Clone(r.Seals), unproven)
}

// invalidError marks an error about data that is known to be what was signed.
type invalidError struct{ error }

func (e invalidError) Unwrap() error { return e.error }

func invalid(format string, args ...any) error { return invalidError{fmt.Errorf(format, args...)} }

func kindOf(err error) Kind {
	switch {
	case errors.As(err, new(invalidError)), errors.Is(err, api.ErrInvalid):
		return Invalid
	case errors.Is(err, api.ErrNotSealed):
		return Unsealed
	case api.Absent(err):
		return Unreachable
	}
	return Altered
}
