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
	// Held has the ids of those in which the office holds a ballot of the latest credential, or did at the online close.
	Held []string
	// Paper has the ids of those in which the resident votes on paper.
	Paper []string
	// NotAsked has the ids of those that are put only to other classes or places, or that the resident has used at another office.
	NotAsked []string
	// NotServed has the ids of those that have closed online, and take any of these credentials as not served.
	NotServed []string
	// Reinstated is how often a cancellation of the latest credential has been undone.
	Reinstated int
	// Withdrew names the held ballots that its cancellations have withdrawn.
	Withdrew []string
}

// Look follows a resident's first credential through its replacements.
func Look(ctx context.Context, client *remote.Client, office int, credential sig.PublicKey) (Standing, error) {
	s := Standing{Credential: credential}
	for {
		voted, err := client.Participation(ctx, office, s.Credential)
		if errors.Is(err, api.ErrNotFound) {
			return s, fmt.Errorf("the credential is not a voter's at %s: check the office and the poll book", client.Manifest().Offices[office].ID)
		} else if err != nil {
			return s, err
		}
		s.Voted, s.Paper, s.Reinstated = append(s.Voted, voted.Referenda...), append(s.Paper, voted.Paper...), voted.Reinstated
		s.NotAsked, s.Withdrew, s.NotServed = voted.NotAsked, voted.Withdrew, append(s.NotServed, voted.NotServed...)
		s.Held = voted.Held
		order, err := client.Cancellation(ctx, office, s.Credential)
		if order == nil || order.Cancel.Cause.CanBeUndone() && order.Cancel.Reinstated < s.Reinstated { // as a replica that lags still shows it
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
	if federation.IsPaperKey(s.Credential) && !slices.ContainsFunc(s.Cancellations, func(o *record.Order) bool { return o.Cancel.Cause.CanBeUndone() }) {
		return record.Paper, true
	}
	if !s.cancelled(s.Credential) {
		return "", false
	}
	return s.Cancellations[len(s.Cancellations)-1].Cancel.Cause, true
}

// A State is where a resident stands in one referendum.
type State string

// The states.
const (
	HasVoted    State = "voted"   // online
	IsHeld      State = "held"    // her online ballot waits for the floor, and a cancellation withdraws it
	WasDropped  State = "dropped" // it was still waiting at the online close
	HasNoVote   State = "noVote"
	IsOwedPaper State = "owed" // is registered for paper, and got no ballot in the vote that this one corrects
	IsOnPaper   State = "paper"
	HasNotVoted State = "notVoted"
)

// In returns the state of the resident of a row.
func (s *Standing) In(m *federation.Manifest, row Row, referendum int) State {
	switch id := m.Referenda[referendum].ID; {
	case slices.Contains(s.Voted, id):
		return HasVoted
	case slices.Contains(s.NotAsked, id):
		return HasNoVote
	case slices.Contains(row.OwedIDs(m), id) && s.StillOwed(row) != "":
		return IsOwedPaper
	case slices.Contains(s.Paper, id):
		return IsOnPaper
	case slices.Contains(s.Held, id) && slices.Contains(s.NotServed, id):
		return WasDropped
	case slices.Contains(s.Held, id):
		return IsHeld
	}
	return HasNotVoted
}

// Unused returns the lanes of the questions in which the resident of a row could still get a paper ballot, if their polls are open.
func (s *Standing) Unused(m *federation.Manifest, office int, row Row) (lanes federation.Lanes) {
	_, ended := s.Ended()
	for _, referendum := range m.Offices[office].Questions() {
		if state := s.In(m, row, referendum); (state == HasNotVoted || state == IsHeld || state == WasDropped) && !ended || state == IsOwedPaper {
			lanes |= m.Offices[office].LanesOf(referendum)
		}
	}
	return lanes
}

// ReplacedBy reports whether the resident was given a credential of the reserve.
func (s *Standing) ReplacedBy(credential sig.PublicKey) bool {
	return slices.ContainsFunc(s.Cancellations, func(o *record.Order) bool { return o.Cancel.Replacement == credential })
}

// Reinstatement returns the unsigned order that undoes the resident's cancellation.
// If the last one is undone already it returns that order again, which changes nothing.
func (s *Standing) Reinstatement(m *federation.Manifest, office int) (*record.Order, error) {
	r := record.Reinstatement{Credential: s.Credential, Reinstated: s.Reinstated}
	if m.Version >= federation.LineageVersion {
		r.Withdrew = &record.Withdrew{Names: s.Withdrew}
	}
	switch cause, ended := s.Ended(); {
	case cause.CanBeUndone():
	case federation.IsPaperKey(s.Credential) && s.Reinstated > 0:
		r.Reinstated--
	case ended:
		return nil, fmt.Errorf("a cancellation with the cause %q cannot be undone, since the resident has another way to vote", cause)
	case s.Reinstated > 0 && len(s.Paper)+len(s.NotAsked) < len(m.Offices[office].Questions()):
		r.Reinstated--
	case len(s.Paper) > 0:
		return nil, errors.New("a desk has registered the resident for paper, which cannot be undone")
	default:
		return nil, errors.New("the resident's latest letter is not cancelled, and one that was replaced stays cancelled")
	}
	return record.NewReinstatement(m, office, r)
}
