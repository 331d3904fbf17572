// Package canvass turns officials' counts of paper ballots into returns, and gets those to the district.
package canvass

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"referendum/federation"
	"referendum/record"
)

// The fields of a [Row], beside one for each option. They are a sheet's headings.
const (
	FieldTown         = "town"
	FieldReferendum   = "referendum"
	FieldReceived     = "received"
	FieldBlank        = "blank"
	FieldInvalid      = "invalid"
	FieldContested    = "contested"
	FieldRegistered   = "registered"
	FieldUnregistered = "unregistered"
	FieldMiscounted   = "miscounted"
	FieldCountedWith  = "counted_with"
	FieldUnopened     = "unopened"
	FieldVia          = "via"
	FieldReason       = "reason"
)

// OptionField returns the field of an option's count. That is its name, unless another field has it.
func OptionField(option string) string {
	switch strings.ToLower(option) {
	case FieldTown, FieldReferendum, FieldReceived, FieldRegistered, FieldUnregistered, FieldMiscounted, FieldCountedWith, FieldUnopened, FieldVia, FieldReason:
		return "count " + option
	}
	return option
}

// A Row is what officials state of one town in one referendum.
type Row struct {
	Where      string // in the input, for errors
	Referendum int
	Town       record.Town
	HandedTo   int

	Registered             *uint64 // nil leaves it to the office to say
	Received, Unregistered uint64
	Miscounted             uint64 // by how many ballots the town's last count of the same box was off
	SetAside               uint64 // the contested ballots of a town that gives no count of its own
	Count                  *record.PaperCount
	Host                   *record.Town
	Reason                 string

	mayBeUnfinished bool // it is from a sheet which does not say that the count is finished
}

// fields reads the fields of one row, and keeps the first error.
type fields struct {
	m    *federation.Manifest
	text func(field string) string
	err  error
}

// ParseRow reads a row from the text of its fields, which is empty for one that is not given.
// An option that is called "blank" or "invalid" takes that field.
func ParseRow(m *federation.Manifest, text func(field string) string) (Row, error) {
	f := &fields{m: m, text: text}
	r := Row{Town: f.town(FieldTown), Reason: text(FieldReason), Miscounted: f.number(FieldMiscounted)}
	r.Referendum, r.Received, r.Unregistered = f.referendum(), f.required(FieldReceived), f.number(FieldUnregistered)
	if text(FieldRegistered) != "" {
		r.Registered = new(f.number(FieldRegistered))
	}
	if text(FieldCountedWith) != "" {
		r.Host = new(f.town(FieldCountedWith))
	}
	if r.HandedTo = r.Town.Office; text(FieldVia) != "" {
		r.HandedTo = f.office(FieldVia)
	}
	if f.err != nil {
		return Row{}, f.err
	}
	options, unopened := m.Referenda[r.Referendum].Options, f.number(FieldUnopened)
	given := slices.ContainsFunc(append([]string{FieldBlank, FieldInvalid}, options...), func(field string) bool { return f.number(OptionField(field)) > 0 })
	contested := f.apart(FieldContested, options)
	switch {
	case contested > r.Received && (unopened > 0 || r.Host != nil):
		f.mistake(OverContested, FieldContested, "more ballots are contested than were received")
	case unopened > 0 && (unopened != r.Received && unopened+contested != r.Received || given || r.Host != nil):
		f.mistake(PartlyUnopened, FieldUnopened, "a town leaves all of its ballots unopened, or none")
	case r.Received+contested == 0 && !given:
		r.Count = &record.PaperCount{Options: make([]uint64, len(options))}
	case given || unopened == 0 && r.Host == nil:
		r.Count = f.count(options)
	}
	if unopened > 0 || r.Host != nil {
		if r.SetAside = contested; r.Count != nil {
			r.Count.Contested = 0
		}
	}
	return r, f.err
}

func (f *fields) fail(format string, args ...any) {
	if f.err == nil {
		f.err = fmt.Errorf(format, args...)
	}
}

func (f *fields) mistake(kind MistakeKind, field, format string, args ...any) {
	f.fail("%w", &Mistake{Kind: kind, Field: field, words: fmt.Errorf(format, args...)})
}

func (f *fields) town(field string) record.Town {
	town, found := record.FindTown(f.m, f.text(field))
	if !found {
		f.mistake(UnknownID, field, "the manifest has no town with the id %q", f.text(field))
	}
	return town
}

func (f *fields) office(field string) int {
	office, found := f.m.OfficeIndex(f.text(field))
	if !found {
		f.mistake(UnknownID, field, "the manifest has no office %q", f.text(field))
	}
	return office
}

func (f *fields) referendum() int {
	id := f.text(FieldReferendum)
	referendum, found := f.m.ReferendumIndex(id)
	switch {
	case id == "":
		f.fail("no referendum is named: give --referendum")
	case !found:
		f.fail("the manifest has no referendum %q", id)
	}
	return referendum
}

// apart returns 0 for a field that an option has taken.
func (f *fields) apart(field string, options []string) uint64 {
	if slices.ContainsFunc(options, func(option string) bool { return strings.EqualFold(option, field) }) {
		return 0
	}
	return f.number(field)
}

func (f *fields) count(options []string) *record.PaperCount {
	c := &record.PaperCount{Blank: f.apart(FieldBlank, options), Invalid: f.apart(FieldInvalid, options), Contested: f.apart(FieldContested, options)}
	for _, option := range options {
		c.Options = append(c.Options, f.required(OptionField(option)))
	}
	return c
}

func (f *fields) required(field string) uint64 {
	if f.text(field) == "" {
		f.mistake(Missing, field, "there is no figure for %q", field)
	}
	return f.number(field)
}

// number returns 0 for a field that is not given.
func (f *fields) number(field string) uint64 {
	if f.text(field) == "" {
		return 0
	}
	n, err := ParseBallots(f.text(field))
	if err != nil {
		f.fail("%s: %w", field, err)
	}
	return n
}

// Ballots are whole, so a mark before three digits can only part thousands.
var (
	wholeNumber = regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:[.,'’\p{Zs}]\d{3})+)(?:[.,]00?)?$`)
	notDigit    = regexp.MustCompile(`\D`)

	errNotBallots = errors.New("is not a number of ballots")
)

// ParseBallots reads a whole number as people and spreadsheets write it.
func ParseBallots(text string) (uint64, error) {
	if parts := wholeNumber.FindStringSubmatch(text); parts != nil {
		if n, err := strconv.ParseUint(notDigit.ReplaceAllString(parts[1], ""), 10, 40); err == nil {
			return n, nil
		}
	}
	return 0, fmt.Errorf("%.40q %w", text, errNotBallots)
}
