package simulation

import (
	"errors"
	"maps"
	"slices"

	"referendum/merkle"
	"referendum/protocol"
	"referendum/record"
	"referendum/sig"
)

// This file holds offices to what they have told their clerks. It knows none of their rules.

// What a simulation can find at a clerk's desk.
var (
	ErrTwoVotes  = errors.New("a resident counts twice")
	ErrPaperLost = errors.New("an office has forgotten a paper ballot")
)

// A letter is a place on some office's roll.
type letter struct{ office, voter int }

type paperPromises struct {
	// ballots has, for each paper ballot that was accepted, the order that accepted it.
	ballots    map[entitlement]map[merkle.Hash]bool
	formerly   map[letter]letter // the same resident's earlier letter
	reinstated map[letter]bool
	awaited    map[letter]*record.Order // the reinstatements that a clerk has sent, and of which she has not heard yet
}

func newPaperPromises() paperPromises {
	return paperPromises{map[entitlement]map[merkle.Hash]bool{}, map[letter]letter{}, map[letter]bool{}, map[letter]*record.Order{}}
}

func (s *Simulation) letterOf(office int, credential sig.PublicKey) letter {
	voter, _ := s.Federation.Rolls[office].Index(credential)
	return letter{office, voter}
}

// Accepted notes that some replica has let a paper ballot into the box, on an order.
func (s *Simulation) Accepted(order *record.Order, credential sig.PublicKey, referendum int) {
	e := entitlement{place{order.Office, referendum}, s.letterOf(order.Office, credential).voter}
	if s.paper.ballots[e] == nil {
		s.paper.ballots[e] = map[merkle.Hash]bool{}
	}
	s.paper.ballots[e][order.Hash()] = true
}

// Sent notes that a clerk sends an order.
func (s *Simulation) Sent(order *record.Order) {
	if order.Reinstate == nil {
		return
	}
	if l := s.letterOf(order.Office, order.Reinstate.Credential); !s.paper.reinstated[l] {
		s.paper.awaited[l] = order
	}
}

// isReinstated reports whether some replica confirms a clerk's reinstatement of a letter. Its voter can learn of that before the clerk does.
func (s *Simulation) isReinstated(l letter) bool {
	confirms := func(node Node) bool {
		rights, err := node.Rights(s.Federation.Rolls[l.office].Key(l.voter))
		return err == nil && rights.Reinstated > 0
	}
	if order := s.paper.awaited[l]; order != nil && slices.ContainsFunc(s.Running(l.office), confirms) {
		s.CarriedOut(order)
	}
	return s.paper.reinstated[l]
}

// CarriedOut notes that some replica has confirmed an order.
func (s *Simulation) CarriedOut(order *record.Order) {
	switch spare, issues := order.Issues(); {
	case order.Reinstate != nil:
		l := s.letterOf(order.Office, order.Reinstate.Credential)
		s.paper.reinstated[l] = true
		delete(s.paper.awaited, l)
		maps.DeleteFunc(s.promises.standings, func(e entitlement, said record.Standing) bool { return letter{e.office, e.voter} == l && said.Held() })
	case issues && order.Cancel != nil:
		s.paper.formerly[s.letterOf(order.Office, spare)] = s.letterOf(order.Office, order.Cancel.Credential)
	case issues && order.Admit.Departure != nil:
		s.paper.formerly[s.letterOf(order.Office, spare)] = s.letterOf(order.Admit.Departure.From, order.Admit.Departure.Credential)
	}
}

// checkResidents counts each resident's tokens and paper ballots, over all of their letters at all offices.
func (s *Simulation) checkResidents() {
	votes := map[entitlement]int{}
	count := func(e entitlement, n int) {
		l := letter{e.office, e.voter}
		for range s.paper.formerly { // no chain is longer
			if earlier, has := s.paper.formerly[l]; has {
				l = earlier
			}
		}
		first := entitlement{place{l.office, e.referendum}, l.voter}
		if votes[first] += n; votes[first] > 1 {
			s.violate(ErrTwoVotes, "the one whose first letter is %+v", first)
		}
	}
	for e := range s.promises.tokens {
		count(e, 1)
	}
	for e, orders := range s.paper.ballots {
		count(e, len(orders))
		for _, node := range s.Running(e.office) {
			rights, err := node.Rights(s.Federation.Rolls[e.office].Key(e.voter))
			if err == nil && node.Replica().Applied == s.promises.applied[e.office].Applied && !slices.Contains(rights.Paper, e.referendum) {
				s.violate(ErrPaperLost, "that of %+v", e)
			}
		}
	}
}

// recountOrders adds up the orders of a sealed log whose batches have been recounted, as an auditor does.
func (s *Simulation) recountOrders(at place, entries []record.Entry, tally *record.Tally) {
	voted := func(voter int) bool {
		_, has := s.promises.tokens[entitlement{at, voter}]
		return has
	}
	amendments := record.NewEntitlements(s.Manifest, at.office, at.referendum, s.Federation.Rolls[at.office], voted)
	for _, entry := range entries {
		if entry.Order == nil {
			continue
		}
		order, err := record.OpenOrder(s.Manifest, entry.Order)
		if err == nil {
			err = amendments.Check(order)
		}
		if err != nil {
			s.violate(ErrWrongTotal, "an order in the log of %+v: %v", at, err)
			return
		}
		amendments.Apply(order)
	}
	total, _ := amendments.Counts()
	tally.Paper, tally.Roll = total.Paper, total.RollChanges
	office := protocol.Breadth(&s.Manifest.Offices[at.office])
	if err := s.promises.seals[at].CheckShutting(s.Manifest, office, amendments.Closes(), uint64(amendments.Electorate())); err != nil {
		s.violate(ErrEarlySeal, "%+v: %v", at, err)
	}
}

// droppedAndVoided goes through the voters whom a sealed log lists as not served. Those whom an order
// has cancelled since are voided, and the ballots that the pool held of the others are dropped.
func (s *Simulation) droppedAndVoided(at place, entries []record.Entry) (dropped, voided uint64) {
	var late []*record.Order
	for _, node := range s.Running(at.office) {
		if orders, err := node.LateOrders(at.referendum); err == nil && len(orders) > len(late) {
			late = orders
		}
	}
	for _, entry := range entries {
		if entry.Request == nil {
			continue
		}
		cancelled := false
		for _, order := range late {
			reinstates := order.Reinstate != nil && order.Reinstate.Credential == entry.Request.Credential
			cancelled = cancelled && !reinstates || order.CauseFor(entry.Request.Credential) != ""
		}
		if cancelled {
			voided++
		} else if entry.Held {
			dropped++
		}
	}
	return dropped, voided
}

// cancels reports whether an entry is an order that would end a credential's right to vote.
func (s *Simulation) cancels(entry record.Entry, credential sig.PublicKey) bool {
	order, err := record.OpenOrder(s.Manifest, entry.Order)
	return err == nil && order.CauseFor(credential) != ""
}
