package clerk

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/record"
)

// Ballots is a poll book's column of what a resident with a paper key has had in the votes that this one corrects, and what not.
type Ballots struct {
	Owed []string // the ids of questions
	Had  []Question
	// Wordings has the [Wording] of each that they have had, since a correction may use an id for another question.
	Wordings []string
	// Ended is the cause for which they had lost the right to vote, if any.
	Ended record.Cause
}

// A Question is one of an earlier vote, by ids.
type Question struct{ ID, District string }

const hadMark, districtMark, wordingMark, endedMark = "had:", "@", "text:", "cancelled:"

// Wording stands for a question's district and text.
func Wording(m *federation.Manifest, q *federation.Referendum) string {
	return fmt.Sprintf("%.6x", sha256.Sum256([]byte(m.Offices[q.District].ID+" "+q.Question)))
}

// Ballots reads the row's.
func (r Row) Ballots() (b Ballots) {
	for word := range strings.FieldsSeq(r.Owed) {
		if question, had := strings.CutPrefix(word, hadMark); had {
			id, district, _ := strings.Cut(question, districtMark)
			b.Had = append(b.Had, Question{id, district})
		} else if wording, found := strings.CutPrefix(word, wordingMark); found {
			b.Wordings = append(b.Wordings, wording)
		} else if cause, found := strings.CutPrefix(word, endedMark); found {
			b.Ended = record.Cause(cause)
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
	for _, wording := range b.Wordings {
		had = append(had, wordingMark+wording)
	}
	if b.Ended != "" {
		had = append(had, endedMark+string(b.Ended))
	}
	slices.Sort(had)
	return slices.Compact(append(slices.Sorted(slices.Values(b.Owed)), had...))
}

// OwedIDs returns, for a paper key, the questions for which the resident got no ballot in a vote that this one corrects.
// The row names some. Any other is owed unless it may be one that they have had.
func (r Row) OwedIDs(m *federation.Manifest) (ids []string) {
	b := r.Ballots()
	for _, q := range m.Questions() {
		if slices.Contains(b.Wordings, Wording(m, &q)) {
			continue
		}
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

// endedEarlier returns the cause of a corrected vote's cancellation that officials have not undone in this one, if any.
func (s *Standing) endedEarlier(row Row) record.Cause {
	if s.Reinstated > 0 {
		return ""
	}
	return row.Ballots().Ended
}

// StillOwed says what became of the ballots of [Row.OwedIDs]. It is empty once they are handed out.
func (s *Standing) StillOwed(row Row) string {
	switch {
	case s.endedEarlier(row) != "":
	case len(s.Cancellations) == 0:
		return "`cancel --cause paper` hands it out, once"
	case s.Cancellations[0].Cancel.Cause == record.Paper:
		return ""
	case s.Cancellations[0].Cancel.Cause == record.Moved: // which is the only order that the office then shows
		return "`cancel --cause paper` hands it out, unless it has done so"
	}
	return "none is handed out while the resident is cancelled"
}
