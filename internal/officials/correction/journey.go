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

// ballots returns what a resident has had along a journey, and in earlier votes. An office that does not answer may have given one for each of its questions.
func (t *tracer) ballots(ctx context.Context, row clerk.Row, stays []stay) (b clerk.Ballots, doubt error) {
	m, b := t.Manifest(), row.Ballots()
	if federation.IsPaperKey(row.Key) && b.Had == nil { // the poll book of an earlier release says only what is owed
		owed := row.OwedIDs(m)
		for _, q := range m.Questions() {
			if !slices.Contains(owed, q.ID) {
				b.Had = append(b.Had, clerk.Ballot(m.Hash, q.ID))
			}
		}
	}
	for _, s := range stays {
		o, l := &m.Offices[s.office], t.lettersOf(ctx, s.office)
		for _, referendum := range o.Questions() {
			if l.err != nil || l.lanes[s.letter]&o.LanesOf(referendum) != 0 {
				b.Had = append(b.Had, clerk.Ballot(m.Hash, m.Referenda[referendum].ID))
			}
		}
		if l.err != nil {
			doubt = fmt.Errorf("the resident has moved to %s, which does not say whether it gave them a paper ballot (%w)", o.ID, l.err)
		}
		// The last order along the way decides whether she still has a vote.
		if cause, ordered := l.ended[s.letter]; cause.CanBeUndone() {
			b.Ended = cause
		} else if ordered {
			b.Ended = ""
		}
	}
	return b, doubt
}

// homes returns the ids under which a register may list somebody who has moved to an office.
func homes(o *federation.Office) []string {
	ids := []string{federation.FoldID(o.ID)}
	for _, place := range o.Places {
		ids = append(ids, federation.FoldID(place.ID))
	}
	return ids
}
