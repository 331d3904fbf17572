package correction

import (
	"context"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/officials/residents"
	"referendum/record"
	"referendum/sig"
)

// A tracer follows a resident's letters from office to office, and asks each office once.
type tracer struct {
	Offices
	heard map[int]*letters
}

// letters are what one office's orders have done, by credential.
type letters struct {
	err      error                                 // why that is not known
	ended    map[sig.PublicKey]record.Cause        // its holder has died or moved, or has lost the vote otherwise
	paper    map[sig.PublicKey]bool                // its holder got a paper ballot for it
	lanes    map[sig.PublicKey]federation.Lanes    // and in which lanes
	moves    map[sig.PublicKey]record.Cancellation // by which its holder left
	replaces map[sig.PublicKey]sig.PublicKey       // a lost letter
	arrivals map[sig.PublicKey]*record.Departure   // by which its holder was admitted
	admits   map[sig.PublicKey]sig.PublicKey       // by the letter that its holder had before
}

func (t *tracer) lettersOf(ctx context.Context, office int) *letters {
	if t.heard[office] != nil {
		return t.heard[office]
	}
	orders, err := t.FinalOrders(ctx, office)
	l := &letters{
		err: err, ended: map[sig.PublicKey]record.Cause{}, paper: map[sig.PublicKey]bool{},
		replaces: map[sig.PublicKey]sig.PublicKey{}, arrivals: map[sig.PublicKey]*record.Departure{},
		lanes: map[sig.PublicKey]federation.Lanes{}, moves: map[sig.PublicKey]record.Cancellation{}, admits: map[sig.PublicKey]sig.PublicKey{},
	}
	if t.heard[office] = l; err == nil {
		l.cancel(orders.Cancellations)
		for _, a := range orders.Admissions {
			l.arrivals[a.Credential], l.admits[a.Formerly()] = a.Departure, a.Credential
		}
		for credential, lanes := range orders.Paper {
			l.lanes[l.first(credential)] |= lanes
		}
	}
	return l
}

// cancel notes each order under the first of a resident's letters, by which the poll book knows the resident.
func (l *letters) cancel(cancellations []record.Cancellation) {
	for _, c := range cancellations {
		switch first := l.first(c.Credential); c.Cause {
		case record.Lost:
			l.replaces[c.Replacement] = first
		case record.Paper:
			l.paper[first] = true
		case record.Moved:
			l.ended[first], l.moves[first] = c.Cause, c
		default:
			l.ended[first] = c.Cause // a reinstatement has none
		}
	}
}

// first returns the letter that a credential's holder had at this office before any was lost.
func (l *letters) first(credential sig.PublicKey) sig.PublicKey {
	if lost, found := l.replaces[credential]; found {
		return lost
	}
	return credential
}

func (l *letters) hasPaper(first sig.PublicKey) bool {
	return l.paper[first] || federation.IsPaperKey(first)
}

// fateOf fails if the resident has come from an office that does not say whether it gave them a paper ballot.
// Only the first office that did keeps them, since a paper key is registered in all of an office's questions.
func (t *tracer) fateOf(ctx context.Context, office int, credential sig.PublicKey) (residents.Fate, error) {
	l, fate := t.lettersOf(ctx, office), residents.KeepsLetter
	credential = l.first(credential)
	switch cause := l.ended[credential]; {
	case l.hasPaper(credential): // that ballot is counted here, whatever has become of her since
		fate = residents.OnPaper
	case t.hasMovedOn(ctx, l, credential): // her next office answers for her
		return residents.LeftOut, nil
	case cause != "": // officials can admit her anew, so a paper ballot must be remembered
		fate = residents.LeftOut
	}
	// A departure lists every question that was used up, at that office or at any before it.
	var met []*record.Departure
	for d := l.arrivals[credential]; d != nil && len(d.Used) > 0 && !slices.Contains(met, d); d = l.arrivals[credential] {
		if l = t.lettersOf(ctx, d.From); l.err != nil {
			return fate, fmt.Errorf("the resident has moved from %s, which does not say whether it gave them a paper ballot (%w)", t.Manifest().Offices[d.From].ID, l.err)
		}
		if credential, met = l.first(d.Credential), append(met, d); l.hasPaper(credential) {
			return residents.PaperElsewhere, nil
		}
	}
	return fate, nil
}

// hasMovedOn reports whether a letter's holder has left for an office that has admitted her, or may have.
func (t *tracer) hasMovedOn(ctx context.Context, l *letters, first sig.PublicKey) bool {
	move, left := l.moves[first]
	if !left {
		return false
	}
	there := t.lettersOf(ctx, move.To)
	return there.err != nil || there.admits[move.Credential] != (sig.PublicKey{})
}
