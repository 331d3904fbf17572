package clerk

import (
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/record"
)

// Ballots is a poll book's column for a resident with a paper key. It says what they have had in the votes that this one corrects.
type Ballots struct {
	// Had has a [Ballot] for each question for which they have had paper. The manifest says which of its own repeats that.
	Had []string
	// Ended is the cause for which they had lost the right to vote, if any.
	Ended record.Cause
}

// hadNone stands in for an empty [Ballots.Had], so that the row is not taken for one of an earlier release.
const hadMark, hadNone, endedMark = "paper:", "paper:none", "cancelled:"

// Ballot names a question of one vote, whatever later votes call it.
func Ballot(vote [32]byte, id string) string { return fmt.Sprintf("%s%s@%.8x", hadMark, id, vote) }

// Ballots reads the row's.
func (r Row) Ballots() (b Ballots) {
	for word := range strings.FieldsSeq(r.Owed) {
		if cause, found := strings.CutPrefix(word, endedMark); found {
			b.Ended = record.Cause(cause)
		} else if strings.HasPrefix(word, hadMark) {
			b.Had = append(b.Had, word)
		}
	}
	return b
}

// Words returns what the column has, each once.
func (b Ballots) Words() []string {
	words := slices.Compact(slices.Sorted(slices.Values(b.Had)))
	if words == nil {
		words = []string{hadNone}
	}
	if b.Ended != "" {
		words = append(words, endedMark+string(b.Ended))
	}
	return words
}

// OwedIDs returns, for a paper key, the questions that repeat none for which the resident has had a ballot.
func (r Row) OwedIDs(m *federation.Manifest) (ids []string) {
	words, had := strings.Fields(r.Owed), r.Ballots().Had
	isOld, repeats := had == nil, map[string]bool{} // releases before 0.11.0 listed the ids that were owed instead
	had = slices.DeleteFunc(had, func(word string) bool { return word == hadNone })
	for _, vote := range m.Corrected() {
		for _, q := range vote.Questions {
			if at := slices.Index(had, Ballot(vote.Hash, q.ID)); at >= 0 {
				had, repeats[q.As] = slices.Delete(had, at, at+1), true
			} else if isOld && !slices.Contains(words, q.ID) {
				repeats[q.As] = true
			}
		}
	}
	if len(had) > 0 || !federation.IsPaperKey(r.Key) { // any question may be one that the manifest does not know of
		return nil
	}
	for _, q := range m.Questions() {
		owed := !repeats[q.ID]
		if len(m.Earlier) == 0 || len(m.Earlier[0].Questions) == 0 { // it declares no fates
			owed = owedUnderVersion5(m, &q, words)
		}
		if owed {
			ids = append(ids, q.ID)
		}
	}
	return ids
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
