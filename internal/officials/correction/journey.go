package correction

import (
	"context"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/sig"
)

// A stay is a resident's time at one office. Its letter is zero unless that office shows an admission.
type stay struct {
	office int
	letter sig.PublicKey // the first that they had there
}

// journey follows a resident's moves from an office on.
func (t *tracer) journey(ctx context.Context, office int, credential sig.PublicKey) (stays []stay) {
	for at := (stay{office, t.lettersOf(ctx, office).first(credential)}); !slices.Contains(stays, at); {
		stays = append(stays, at)
		if move, left := t.lettersOf(ctx, at.office).moves[at.letter]; left {
			at = stay{move.To, t.lettersOf(ctx, move.To).admits[move.Credential]}
		}
	}
	return stays
}

// endsInLoss reports whether the resident has moved, and the last office has cancelled them as dead or for another cause.
func (t *tracer) endsInLoss(ctx context.Context, stays []stay) bool {
	last := stays[len(stays)-1]
	return len(stays) > 1 && t.lettersOf(ctx, last.office).ended[last.letter].CanBeUndone()
}

// owed returns the [clerk.Ballots] of the questions along a journey. An office that does not answer may have given one for each of its own.
func (t *tracer) owed(ctx context.Context, row clerk.Row, stays []stay) (words []string, doubt error) {
	m, b := t.Manifest(), clerk.Ballots{}
	for _, s := range stays {
		o, l := &m.Offices[s.office], t.lettersOf(ctx, s.office)
		for _, referendum := range o.Questions() {
			q := &m.Referenda[referendum]
			if b.Owed = append(b.Owed, q.ID); l.err != nil || l.lanes[s.letter]&o.LanesOf(referendum) != 0 {
				b.Had = append(b.Had, clerk.Question{ID: q.ID, District: m.Offices[q.District].ID})
			}
		}
		if l.err != nil {
			doubt = fmt.Errorf("the resident has moved to %s, which does not say whether it gave them a paper ballot (%w)", o.ID, l.err)
		}
	}
	if federation.IsPaperKey(row.Key) {
		b.Owed = row.OwedIDs(m)
	}
	b.Owed = slices.DeleteFunc(b.Owed, func(id string) bool {
		return slices.ContainsFunc(b.Had, func(had clerk.Question) bool { return had.ID == id })
	})
	earlier := row.Ballots().Had
	if b.Had = append(b.Had, earlier...); federation.IsPaperKey(row.Key) && len(earlier) == 0 {
		b.Had = nil // release 0.9.0 did not note what they had
	}
	return b.Words(), doubt
}

// bars returns the words that keep a resident from ballots which [tracer.owed] would leave them.
func (t *tracer) bars(ctx context.Context, row clerk.Row, stays []stay) []string {
	m, b := t.Manifest(), clerk.Ballots{Wordings: row.Ballots().Wordings}
	switch cause, ordered := t.lettersOf(ctx, stays[0].office).ended[stays[0].letter]; {
	case !ordered:
		b.Ended = row.Ballots().Ended
	case cause.CanBeUndone():
		b.Ended = cause
	}
	for _, s := range stays {
		o, l := &m.Offices[s.office], t.lettersOf(ctx, s.office)
		for _, referendum := range o.Questions() {
			if had := l.err != nil || l.lanes[s.letter]&o.LanesOf(referendum) != 0; had && hasOwnWords(m, &m.Referenda[referendum]) {
				b.Wordings = append(b.Wordings, clerk.Wording(m, &m.Referenda[referendum]))
			}
		}
	}
	return b.Words()
}

func hasOwnWords(m *federation.Manifest, q *federation.Referendum) bool {
	return !slices.ContainsFunc(m.Referenda, func(other federation.Referendum) bool {
		return other.ID != q.ID && other.District == q.District && other.Question == q.Question
	})
}

// homes returns the ids under which a register may list somebody who has moved to an office.
func homes(o *federation.Office) []string {
	ids := []string{federation.FoldID(o.ID)}
	for _, place := range o.Places {
		ids = append(ids, federation.FoldID(place.ID))
	}
	return ids
}
