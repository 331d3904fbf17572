package clerk

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// A Standing is what an office has recorded about one resident.
type Standing struct {
	// Cancellations are those of the resident's first credential and of its
	// replacements, in that order.
	Cancellations []*record.Order
	// Credential is the resident's latest. It is good unless the last cancellation names it.
	Credential sig.PublicKey
	// Voted has the ids of the referenda in which any of these credentials has a token.
	Voted []string
	// Paper has the ids of those in which the resident votes on paper.
	Paper []string
}

// Look follows a resident's first credential through its replacements.
func Look(ctx context.Context, client *remote.Client, office int, credential sig.PublicKey) (Standing, error) {
	s := Standing{Credential: credential}
	if m := client.Manifest(); federation.IsPaperKey(credential) { // no order can change that
		for _, referendum := range m.Offices[office].Referenda {
			s.Paper = append(s.Paper, m.Referenda[referendum].ID)
		}
		return s, nil
	}
	for {
		voted, err := client.Participation(ctx, office, s.Credential)
		if errors.Is(err, api.ErrNotFound) {
			return s, fmt.Errorf("the credential is not a voter's at %s: check the office and the poll book", client.Manifest().Offices[office].ID)
		} else if err != nil {
			return s, err
		}
		s.Voted, s.Paper = append(s.Voted, voted.Referenda...), voted.Paper
		order, err := client.Cancellation(ctx, office, s.Credential)
		if order == nil {
			return s, err
		}
		if s.Cancellations = append(s.Cancellations, order); order.Cancel.Cause != record.Lost {
			return s, nil
		}
		if s.Credential = order.Cancel.Replacement; s.cancelled(s.Credential) {
			return s, errors.New("the office shows replacements that run in a circle")
		}
	}
}

func (s *Standing) cancelled(credential sig.PublicKey) bool {
	return slices.ContainsFunc(s.Cancellations, func(o *record.Order) bool { return o.Cancel.Credential == credential })
}

// Ended returns the cause for which the resident has no credential any more, if so.
func (s *Standing) Ended() (record.Cause, bool) {
	if federation.IsPaperKey(s.Credential) {
		return record.Paper, true
	}
	if !s.cancelled(s.Credential) {
		return "", false
	}
	return s.Cancellations[len(s.Cancellations)-1].Cancel.Cause, true
}

// ReplacedBy reports whether the resident was given a credential of the reserve.
func (s *Standing) ReplacedBy(credential sig.PublicKey) bool {
	return slices.ContainsFunc(s.Cancellations, func(o *record.Order) bool { return o.Cancel.Replacement == credential })
}
