package voter

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/timing"
	"referendum/lodging"
	"referendum/protocol"
	"referendum/record"
)

// This file takes a voter from the office's request to lodge to a majority's word on each lodgement.

// runsBeforeLodging is how many runs a voter answers without a receipt before it lodges.
const runsBeforeLodging = 2

// StopWaiting has the voter lodge, as [Config.Lodge] does. A run that it has already answered may still count first.
func (s *Session) StopWaiting(now time.Duration) []Effect {
	s.now, s.config.Lodge = now, true
	if s.lodges() && !s.lodging {
		// A voter who has been told to pause keeps to that.
		if s.join = nil; len(s.dialer.calls) > 0 {
			s.redial()
		}
	}
	return s.flush()
}

// lodges reports whether the voter will take no more seats in runs.
func (s *Session) lodges() bool {
	hasSent := s.wanted()&s.awaitsLodged() != 0
	return s.config.Lodge || hasSent || s.wallet.mostAnswers() >= runsBeforeLodging
}

// awaitsLodged returns the lanes in which a lodgement has been sent or is held, and has no final answer.
func (s *Session) awaitsLodged() (lanes federation.Lanes) {
	for _, g := range s.wallet.Lodgements {
		if !g.final() {
			lanes |= s.config.office().LanesOf(g.Referendum)
		}
	}
	return lanes
}

// askOnOpening has a voter who stays for a floor ask again for the questions that were not open,
// since that wait can outlast them. Any other visit ends soon, and its user comes back.
func (s *Session) askOnOpening() {
	if s.opensAt > s.now {
		return
	}
	s.opensAt = never
	if s.done || !s.config.Stay || s.wanted()&s.awaitsLodged() == 0 {
		return
	}
	maps.DeleteFunc(s.denied, func(_ int, why error) bool {
		refusal, _ := errors.AsType[protocol.Refusal](why)
		return refusal.Code == protocol.NotOpen
	})
	s.join = nil
	s.redial()
}

// isOnlyOfPool reports whether a frame says nothing of a lane that has had no answer. An office
// sends these to a held voter until the close, even if the word that it is held, or its answer in another lane, was lost.
func (s *Session) isOnlyOfPool(kind protocol.Kind) bool {
	routine := kind == protocol.KindQueued || kind == protocol.KindConfirmation
	return routine && s.lodging && s.wanted()&^s.pooled != 0
}

// lodge answers the office's request. The wallet has each lodgement before it leaves, so one that the wallet lacks cannot count.
func (s *Session) lodge(body []byte) error {
	request, err := protocol.ParseLodge(body)
	if err != nil {
		return err
	}
	if request.Lanes&s.wanted() == 0 {
		return unexpected(protocol.KindLodge)
	}
	s.leave(Progress{Stage: LeftOut})
	s.admitted()
	s.doubtHeld(request.Lanes)
	s.stopAsking(request.Lanes)
	answer := protocol.Lodgements{Lanes: request.Lanes & s.wanted()}
	switch {
	case s.wanted() == 0:
		s.conclude()
		return nil
	case answer.Lanes == 0:
		s.redial()
		return nil
	}
	for _, referendum := range s.config.office().ReferendaOf(answer.Lanes) {
		answer.Each = append(answer.Each, s.wrap(referendum, request.Withdrawn))
	}
	s.member, s.lodging, s.unsure = nil, true, true
	if s.changed {
		s.save()
	}
	frame := answer.Frame()
	s.dialer.send(frame)
	s.newsBy += time.Duration(len(frame)) * time.Second / timing.ThinnestLine
	return nil
}

// doubtHeld takes an answer that an office gives only in lanes in which it holds nothing of the voter's.
func (s *Session) doubtHeld(lanes federation.Lanes) {
	lanes &= s.wanted()
	s.pooled &^= lanes
	for _, referendum := range s.config.office().ReferendaOf(lanes) {
		if g := s.wallet.lodgement(referendum); g != nil && (g.held() || g.Doubt == Resent) {
			g.Doubt, s.changed = Denied, true
		}
	}
}

// wrap returns the lodgement of the voter's choice, which has the same bytes each time. A voter who has
// changed its mind gets another, and keeps the earlier one, since that may still reach the log first.
func (s *Session) wrap(referendum int, withdrawn []string) lodging.Lodgement {
	c := &s.config
	number := numberOf(c.Manifest, referendum, c.Choices[referendum])
	seed, origin := s.lodgingSeed(referendum, number, withdrawn)
	wrapped, secret := record.Lodge(c.Keys.Lane(referendum), &c.Key, seed, number)
	secret.Origin = origin
	g := Lodgement{Referendum: referendum, Stub: wrapped.Deposit.Stub(), Secret: secret}
	if s.wallet.noteSent(g) {
		s.changed = true
		s.settleChoices()
	}
	s.out.report(Progress{Stage: Lodging, Referenda: []int{referendum}, Ballot: g.ballot(), Choice: number})
	return wrapped
}

// lodgingSeed returns the seed with which a choice has been lodged before, or else a new one. A lodgement that may have
// been withdrawn is never sent again: its reinstatement lists it, so the office could drop it unseen. If the device never heard
// that one was held, only the office can say that it was withdrawn. A liar cannot fill the wallet that way.
func (s *Session) lodgingSeed(referendum, number int, withdrawn []string) (elgamal.Secret, *record.SeedOrigin) {
	if len(s.wallet.Lodgements) >= record.MaxWithdrew {
		withdrawn = nil
	}
	for _, g := range s.wallet.Lodgements {
		if g.Referendum == referendum && g.Secret != nil && g.Secret.Choice == number && g.Doubt == Undoubted && !slices.Contains(withdrawn, record.NameOf(g.Stub)) {
			return g.Secret.Seed, g.Secret.Origin
		}
	}
	for {
		if seed, origin := s.preparation().seeds.next(&s.config, way{referendum, true}); !s.wallet.hasUsed(seed) {
			return seed, origin
		}
	}
}

// takeLodged takes a majority's word on which lodgement of the credential stands in a lane. That
// names no token, so nothing that the voter does next can show the office which ballot is its own.
func (s *Session) takeLodged(body []byte) error {
	c := &s.config
	receipt, err := protocol.ParseLodged(body)
	if err != nil {
		return err
	}
	if err := c.checkLodged(receipt); err != nil {
		return err
	}
	if receipt.Lane != c.Keys.Lane(receipt.Referendum).ID() {
		return errNotMeant
	}
	if s.wanted()&c.office().LanesOf(receipt.Referendum) == 0 {
		return nil
	}
	if i := slices.IndexFunc(s.wallet.Lodgements, func(g Lodgement) bool { return g.Stub == receipt.Stub }); i >= 0 {
		s.keepOwn(receipt, s.wallet.Lodgements[i])
	} else {
		s.yield(receipt)
	}
	if s.wanted() == 0 {
		s.conclude()
	}
	return nil
}

var errNotMeant = errors.New("a receipt meant for somebody else")

// checkLodged verifies that a majority of the voter's office has signed a receipt for the voter's credential.
func (c *Config) checkLodged(receipt *record.LodgedReceipt) error {
	if err := receipt.Check(c.Manifest.InForce(), c.Memo); err != nil {
		return err
	}
	if receipt.Statement.Office != c.Office || receipt.Credential != c.Key.Public() {
		return errNotMeant
	}
	return nil
}

// keepOwn takes the receipt of one of the wallet's lodgements.
func (s *Session) keepOwn(receipt *record.LodgedReceipt, g Lodgement) {
	lane, stage := s.config.office().LanesOf(g.Referendum), Lodged
	if receipt.Held() {
		if s.pooled&lane != 0 {
			return // a voter who stays is told again at each door
		}
		s.pooled, stage = s.pooled|lane, Pooled
	}
	if receipt.Secret = g.Secret; g.Secret == nil {
		receipt.TakeBallot(g.Receipt)
	}
	s.wallet.stand(receipt)
	s.settleChoices()
	s.served, s.changed = true, true
	s.out.report(Progress{Stage: stage, Referenda: []int{g.Referendum}, Ballot: g.ballot(), Receipt: receipt.Receipt()})
}

// yield gives a referendum up to the lodgement of another device. A majority has signed for that, so no other replica is asked.
func (s *Session) yield(other *record.LodgedReceipt) {
	referenda := []int{other.Referendum}
	var why error = protocol.Refusal{Code: protocol.Served, Subject: other.Credential, Referenda: referenda, Seconded: true}
	if other.Held() {
		why = fmt.Errorf("%w: %w", why, ErrHeldElsewhere)
	}
	// Of two ballots that the office has held, either may be the one that was withdrawn.
	if g := s.wallet.lodgement(other.Referendum); other.Held() && g != nil && g.Receipt != nil {
		if s.doubtHeld(s.config.office().LanesOf(other.Referendum)); s.config.Stay {
			return // the final answer says which
		}
	} else {
		s.wallet.disown(other.Referendum)
	}
	s.taken[other.Referendum], s.changed = why, true
	s.out.report(Progress{Stage: Refused, Referenda: referenda, Err: why})
}
