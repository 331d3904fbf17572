package correction

import (
	"context"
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

// endsInLoss reports whether the last office of a journey has cancelled the resident as dead, or for another cause.
func (t *tracer) endsInLoss(ctx context.Context, stays []stay) bool {
	last := stays[len(stays)-1]
	return t.lettersOf(ctx, last.office).ended[last.letter].CanBeUndone()
}

// owed returns the ids of the questions along a journey for which its resident has had no paper ballot.
// An office that does not answer may have given one for each of its own.
func (t *tracer) owed(ctx context.Context, row clerk.Row, stays []stay) (ids []string) {
	m := t.Manifest()
	var questions, had []int
	for _, s := range stays {
		o, l := &m.Offices[s.office], t.lettersOf(ctx, s.office)
		questions, had = append(questions, o.Questions()...), append(had, o.ReferendaOf(l.lanes[s.letter])...)
		if l.err != nil {
			had = append(had, o.Questions()...)
		}
	}
	for _, referendum := range questions {
		ids = append(ids, m.Referenda[referendum].ID)
	}
	if federation.IsPaperKey(row.Key) {
		ids = row.OwedIDs()
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool {
		return slices.ContainsFunc(had, func(referendum int) bool { return m.Referenda[referendum].ID == id })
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
