package clerk

import (
	"slices"
	"strings"

	"referendum/federation"
	"referendum/record"
)

// Ballots is a poll book's column of what a resident with a paper key has had in the votes that this one corrects, and what not.
type Ballots struct {
	Owed []string // the ids of questions
	Had  []Question
}

// A Question is one of an earlier vote, by ids.
type Question struct{ ID, District string }

const hadMark, districtMark = "had:", "@"

// Ballots reads the row's.
func (r Row) Ballots() (b Ballots) {
	for word := range strings.FieldsSeq(r.Owed) {
		if question, had := strings.CutPrefix(word, hadMark); had {
			id, district, _ := strings.Cut(question, districtMark)
			b.Had = append(b.Had, Question{id, district})
		} else {
			b.Owed = append(b.Owed, word)
		}
	}
	return b
}

// Words returns what the column has, each once.
func (b Ballots) Words() []string {
	var had []string
	for _, q := range b.Had {
		had = append(had, hadMark+q.ID+districtMark+q.District)
	}
	slices.Sort(had)
	return slices.Compact(append(slices.Sorted(slices.Values(b.Owed)), had...))
}

// OwedIDs returns, for a paper key, the questions for which the resident got no ballot in a vote that this one corrects.
// The row names some. Any other is owed unless it may be one that they have had.
func (r Row) OwedIDs(m *federation.Manifest) (ids []string) {
	b := r.Ballots()
	for _, q := range m.Questions() {
		if slices.Contains(b.Owed, q.ID) || len(b.Had) > 0 && !slices.ContainsFunc(b.Had, func(had Question) bool { return had.mayBe(m, &q) }) {
			ids = append(ids, q.ID)
		}
	}
	return ids
}

// mayBe reports whether it can be one of a later vote. If that lacks its id, any that is put to some of the same voters can.
func (had Question) mayBe(m *federation.Manifest, q *federation.Referendum) bool {
	if _, kept := m.ReferendumIndex(had.ID); kept {
		return q.ID == had.ID
	}
	district, exists := m.OfficeIndex(had.District)
	return !exists || m.Covers(district, q.District) || m.Covers(q.District, district)
}

// StillOwed says what became of the ballots of [Row.OwedIDs]. It is empty once they are handed out.
func (s *Standing) StillOwed() string {
	switch {
	case len(s.Cancellations) == 0:
		return "`cancel --cause paper` hands it out, once"
	case s.Cancellations[0].Cancel.Cause == record.Paper:
		return ""
	case s.Cancellations[0].Cancel.Cause == record.Moved: // which is the only order that the office then shows
		return "`cancel --cause paper` hands it out, unless it has done so"
	}
	return "none is handed out while the resident is cancelled"
}
