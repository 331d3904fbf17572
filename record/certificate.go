package record

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
)

const (
	certificateLabel               = "referendum certificate"
	purposeCertificate sig.Purpose = "certified result"

	droppedBelowFloor, droppedIn = "dropped-below-floor", "dropped-in"

	// CertificateVersion is that of a new certificate.
	CertificateVersion = 4
	// droppedVersion is the first that weighs dropped ballots, and that knows of a plurality.
	droppedVersion = 3
	// lateOrdersVersion is the first that allows for the orders after a seal, and that can set a withdrawn tie-break aside.
	lateOrdersVersion = 4
)

// A Certificate is the word of a district's officials that one seal and one book give the legal result.
// Returns that come after it change that result only through another certificate.
type Certificate struct {
	Document
	Office, Referendum int
	Seal               merkle.Hash
	Size               int // of the district's book, just before the certificate
	Root               merkle.Hash

	Unopened uint64
	Count    PaperCount // its options have the online ballots too
	// Dropped is the ballots that were dropped below the floor. Under a manifest of version 5, DroppedIn has those of the rule's areas.
	Dropped   uint64
	DroppedIn []AreaDropped
	Outcome   string    // a Ground, or IsUndecided, NotNeeded or AwaitsPaper
	Leaders   OptionSet // of a plurality
	Reason    string    // why the paper of failed offices is left out, if any is

	Version int
}

// IsWaiver reports whether it certifies no result, and only gives up the paper of failed offices. Unopened
// ballots are not counted before that, since the missing paper may well settle the outcome.
// Under a manifest of version 5 a waiver may also just tell the district's office of dropped ballots.
func (c *Certificate) IsWaiver() bool { return c.Outcome == AwaitsPaper }

// Certify returns the certificate of a district's book as it is, which nobody has signed yet. It may be a waiver.
func (b *Book) Certify(seal *SignedSeal, reason string) (*Certificate, error) {
	return b.certifyAnew(seal, Certificate{Reason: reason})
}

// CertifyNeedless is [Book.Certify] for a tie-break on which no adoption depends; see [TieBreakMatters]. If unopened ballots
// or a withdrawal leave it without an outcome, the certificate has its figures and the outcome NotNeeded. No adoption ever
// rests on such a certificate, so it needs no proof: should a recount carry both texts, it lapses; see [Canvass.Given].
func (b *Book) CertifyNeedless(seal *SignedSeal, reason string) (*Certificate, error) {
	return b.certifyAnew(seal, Certificate{Reason: reason, Outcome: NotNeeded})
}

func (b *Book) certifyAnew(seal *SignedSeal, wish Certificate) (*Certificate, error) {
	for _, slot := range seal.Slots {
		if !seal.knowsDropped(b.m, slot.Office) {
			return nil, cannotFile("only the seals at and beneath %s tell how many ballots were dropped below the floor there, and they could not all be read", b.m.Offices[slot.Office].ID)
		}
	}
	word := cmp.Or(b.known, Voided(nil).word(b.m, seal.Seal))
	wish.Version, wish.Dropped, wish.DroppedIn = CertificateVersion, word.Dropped, word.DroppedIn
	return b.certify(seal, wish)
}

// certify takes from the wish what officials may choose: the version, the reason, and whether a tie-break
// is not needed. It also takes the dropped ballots from there, as far as the seal does not tell them.
func (b *Book) certify(seal *SignedSeal, wish Certificate) (*Certificate, error) {
	if wish.Version < lateOrdersVersion {
		b = b.underOlderRules()
	}
	m, canvass, reason, version1 := b.m, b.endedBy(&Certificate{Version: wish.Version, Dropped: wish.Dropped, DroppedIn: wish.DroppedIn}), wish.Reason, wish.Version == 1
	seal = &SignedSeal{Seal: canvass.Knowing(m, seal.Seal), Hash: seal.Hash}
	d := canvass.Decide(m, seal.Seal)
	needless := wish.Outcome == NotNeeded && wish.Version >= droppedVersion && m.IsTieBreak(b.Referendum)
	if d.Withdrawn {
		_, mayHold := b.NextToCount(seal.Seal)
		isVoid := version1 || !mayHold || d.IsVoid() && wish.Version >= droppedVersion
		if seal.WithdrawnEverywhere(m) || isVoid && (!needless || b.olderRules) {
			return nil, b.whyVoid(seal.Seal)
		}
		d.Withdrawn, d.PaperCouldChange = false, true
	}
	d.Needless = d.PaperCouldChange && needless
	if err := b.checkUndisputed(); err != nil {
		return nil, cannotFile("%v", err)
	}
	if err := b.CheckWithdrawals(seal.Seal); err != nil {
		return nil, err
	}
	checkComplete := b.checkComplete
	if version1 {
		checkComplete = b.checkCompleteV1
	}
	if err := checkComplete(seal.Seal); err != nil {
		return nil, err
	}
	failed := slices.DeleteFunc(b.unreturnedInGaps(seal.Seal), func(town Town) bool { return version1 && town.Electorate(m, b.Referendum) == 0 })
	dropped := canvass.Turnout(m, seal.Seal, b.Office).Dropped
	mayWaive := len(failed) > 0 && !b.hasGivenUp() && !version1 || dropped > 0 && b.mayNotKnowOfDropped()
	switch {
	case len(failed) > 0 && reason == "":
		return nil, cannotFile("the office of %s has failed, and the town has made no return. It takes a reason to leave its paper out", failed[0].ID(m))
	case d.PaperCouldChange && !d.Needless && !mayWaive:
		return nil, cannotFile("%s", b.WhatIsUnopened(seal.Seal))
	}
	sum := canvass.Sums[b.Office]
	_, outcome := d.Stated()
	return newCertificate(m, Certificate{
		Office: b.Office, Referendum: b.Referendum, Seal: seal.Hash, Size: b.Len(), Root: b.Tree(b.Len()).Root(),
		Unopened: sum.Unopened, Count: sum.Plus(PaperCount{Options: seal.Counts}),
		Dropped: dropped, DroppedIn: canvass.droppedInAreas(m, seal.Seal),
		Outcome: outcome, Leaders: d.StatedLeaders(), Reason: reason, Version: wish.Version,
	})
}

// whyVoid is for a count that a withdrawal leaves without an outcome, unless more returns come.
func (b *Book) whyVoid(seal *Seal) error {
	if owing := slices.Concat(b.Owing(seal), b.unreturnedInGaps(seal)); len(owing) > 0 && !b.Canvass().Decide(b.m, seal).IsVoid() {
		return cannotFile("paper ballots have yet to be returned. %s", b.nameOwing(owing))
	}
	return ErrWithdrawn
}

// WhatIsUnopened says what officials must do about unopened ballots that could change the outcome.
func (b *Book) WhatIsUnopened(seal *Seal) string {
	const because = "the unopened ballots could change the outcome"
	if err := b.checkReturned(b.Owing(seal)); err != nil {
		return fmt.Sprintf("%s. Open none yet, since %v", because, err)
	}
	town, _ := b.NextToCount(seal)
	if joint := jointCountOf(town, b.AllReturns()); joint != nil {
		return fmt.Sprintf("%s, so those of %s must be counted. But %s", because, town.ID(b.m), countTogether(b.m, joint))
	}
	advice := fmt.Sprintf("%s, so those of %s must be counted. Open no others, and then certify again", because, town.ID(b.m))
	for _, r := range slices.Backward(b.AllReturns()) {
		if r.Host != nil && (r.Town == town || *r.Host == town) && b.Standing(r.Town).isUnopened() && b.Standing(*r.Host).isUnopened() {
			return fmt.Sprintf("%s. If the ballots of %s are mixed with those of %s, it first names that neighbour again, which then gives the count of all",
				advice, r.Town.ID(b.m), r.Host.ID(b.m))
		}
	}
	return advice
}

func (b *Book) checkUndisputed() error {
	for _, town := range b.Unsettled(b.Office) {
		if b.Revision(town) > 0 {
			return fmt.Errorf("the return of %s does not count, since it has a rival or does not agree with its neighbour's%s", town.ID(b.m), b.whoHasLeft(town))
		}
	}
	return nil
}

// whoHasLeft says what to do if a town's count has the ballots of one that no longer names it.
func (b *Book) whoHasLeft(host Town) string {
	if count := b.Standing(host); count != nil {
		for _, guest := range count.Guests {
			if own := b.Standing(guest.Town); own != nil && (own.Host == nil || *own.Host != host) {
				return fmt.Sprintf(". If the ballots of %[1]s are in that count, %[1]s must name %[2]s again, in a recount", guest.Town.ID(b.m), host.ID(b.m))
			}
		}
	}
	return ""
}

func (b *Book) checkReturned(owing []Town) error {
	if len(owing) > 0 {
		return fmt.Errorf("other towns have yet to make their returns. %s", b.nameOwing(owing))
	}
	return nil
}

func (b *Book) nameOwing(owing []Town) string {
	return fmt.Sprintf("Towns that owe a return, if only of no ballots: %d, such as %s", len(owing), owing[0].ID(b.m))
}

// checkComplete makes sure that the returns have each resident whom the seal has on paper, and no more.
func (b *Book) checkComplete(s *Seal) error {
	if owing := b.unexcused(s); len(owing) > 0 {
		return cannotFile("paper ballots have yet to be returned. %s", b.nameOwing(owing))
	}
	c := b.Canvass()
	if s.Withdrawn > 0 && !c.Complete(b.m, s) && c.Decide(b.m, s).Withdrawn { // for the paper that a withdrawal leaves uncounted
		return cannotFile("towns in which the vote was withdrawn may have had enough voters on paper to matter. %s", b.nameOwing(b.Owing(s)))
	}
	return cmp.Or(b.checkRegistered(s, b.Unchecked(s)), b.checkWithinRolls(s, nil))
}

// checkRegistered holds the returns against the residents whom the seal has on paper, under each of its lines that has one of some returns.
func (b *Book) checkRegistered(s *Seal, some []*Return) error {
	c := b.Canvass()
	for _, slot := range slices.Concat(s.Areas, s.Slots) {
		registered := c.Sums[slot.Office].Registered - c.failedUnder(b.m, s, slot.Office).Registered
		concerned := slices.ContainsFunc(some, func(r *Return) bool { return b.m.Covers(slot.Office, r.Town.Office) })
		if concerned && registered > slot.Paper && !HasPaperPolls(b.m, b.Referendum) {
			return cannotFile("%s has %d residents registered for paper, but the returns of its towns have %d", b.m.Offices[slot.Office].ID, slot.Paper, registered)
		}
	}
	return nil
}

// checkAllIn makes sure that no return is still to come.
func (b *Book) checkAllIn(s *Seal) error {
	if failed := b.unreturnedInGaps(s); len(failed) > 0 && !b.hasGivenUp() {
		return fmt.Errorf("%s, whose office has failed, has yet to make its return. The district can give that up, by certifying with a reason", failed[0].ID(b.m))
	}
	return cmp.Or(b.checkUndisputed(), b.checkReturned(b.Owing(s)))
}

func (b *Book) unreturnedInGaps(s *Seal) []Town {
	return slices.DeleteFunc(b.Unsettled(b.Office), func(town Town) bool { return !s.lost(b.m, town.Office) })
}

// hasGivenUp reports whether the district's officials have said that they wait for no failed office's paper.
func (b *Book) hasGivenUp() bool {
	return slices.ContainsFunc(b.filings, func(f Filing) bool { return f.Certificate != nil })
}

func newCertificate(m *federation.Manifest, c Certificate) (*Certificate, error) {
	if !TakesReturns(m) || c.Office != m.Referenda[c.Referendum].District {
		return nil, malformed("only the district certifies a result, and only under a manifest of version %d or later", federation.LodgingVersion)
	}
	if m.IsTest(c.Referendum) {
		return nil, malformed("the test has no result to certify")
	}
	if c.Version < droppedVersion && (countsDropped(m) || c.Dropped > 0 || c.DroppedIn != nil || c.Leaders != 0) {
		return nil, malformed("a certificate of version %d cannot state this result", c.Version)
	}
	body := appendFilings(fmt.Appendf(heading(m, versioned(certificateLabel, c.Version), c.Referendum, c.Office), "seal %x\n", c.Seal[:]), c.Size, c.Root)
	body = c.Count.appendText(fmt.Appendf(body, "unopened %d\n", c.Unopened))
	if c.Dropped > 0 {
		body = fmt.Appendf(body, "%s %d\n", droppedBelowFloor, c.Dropped)
	}
	for _, area := range c.DroppedIn {
		body = fmt.Appendf(body, "%s %s %d\n", droppedIn, m.Offices[area.Office].ID, area.Ballots)
	}
	body = fmt.Appendf(body, "outcome %s\n", c.Outcome)
	for _, option := range c.Leaders.List() {
		body = fmt.Appendf(body, "leader %d\n", option)
	}
	body, err := appendAnyReason(body, c.Reason)
	if err != nil {
		return nil, err
	}
	c.Document = Document{Signers: m.OrderSigners(c.Office), purpose: purposeCertificate, body: body}
	return &c, nil
}

func readCertificate(p *textParser) (*Certificate, error) {
	c := Certificate{Version: CertificateVersion}
	for c.Version > 1 && !strings.HasPrefix(p.rest, versioned(certificateLabel, c.Version)) {
		c.Version--
	}
	if c.Referendum, c.Office = p.heading(versioned(certificateLabel, c.Version)); p.err != nil {
		return nil, p.err
	}
	c.Seal = p.key("seal").hash()
	c.Size, c.Root = p.filings()
	c.Unopened, c.Count = p.key("unopened").number(), p.paperCount(c.Referendum)
	if p.skips(droppedBelowFloor + " ") {
		c.Dropped = p.number()
	}
	for p.skips(droppedIn + " ") {
		c.DroppedIn = append(c.DroppedIn, AreaDropped{p.office(), p.number()})
	}
	for c.Outcome = p.key("outcome").word(); p.skips("leader "); {
		if option := p.number(); option < uint64(len(p.m.Referenda[c.Referendum].Options)) {
			c.Leaders |= 1 << option
		} else {
			p.fail("no such option")
		}
	}
	if c.Reason = p.anyReason(); p.err != nil {
		return nil, p.err
	}
	return newCertificate(p.m, c)
}

// LastCertificate returns the one that is in force, or nil.
func (b *Book) LastCertificate() *Certificate {
	for _, f := range slices.Backward(b.filings) {
		if f.Certificate != nil && !f.Certificate.IsWaiver() {
			return f.Certificate
		}
	}
	return nil
}

// Certified returns the part of the book that one of its certificates speaks of. It
// makes sure that the certificate says exactly what that part and the district's seal give.
func (b *Book) Certified(c *Certificate, seal *SignedSeal) (*Book, error) {
	part := b.Prefix(b.index[c.Hash()])
	if err := part.checkCertificate(c, seal); err != nil {
		return nil, inconsistent("there is a certificate, although %v", err)
	}
	return part, nil
}

func (b *Book) checkCertificate(c *Certificate, seal *SignedSeal) error {
	due, err := b.certify(seal, *c)
	if err == nil && due.Hash() != c.Hash() {
		return cannotFile("the certificate does not say what the seal and the returns before it give")
	}
	return err
}

// InForce returns what the result rests on, with its sums: the part of the book that was last
// certified, or else all of it. The district's seal is needed only if there is a certificate.
func (b *Book) InForce(seal *SignedSeal) (*Book, Canvass, error) {
	c := b.LastCertificate()
	if c == nil {
		return b, b.Canvass(), nil
	}
	part, err := b.Certified(c, seal)
	if err != nil {
		return nil, Canvass{}, err
	}
	return part, part.endedBy(c), nil
}
