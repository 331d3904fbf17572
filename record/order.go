package record

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"referendum/federation"
	"referendum/sig"
)

const (
	extensionLabel      = "referendum extension v1"
	paperExtensionLabel = "referendum paper-extension v1"
	withdrawalLabel     = "referendum withdrawal v1"

	// MaxExtension is how far past the manifest's closing time voting can be
	// extended. No order can be taken back, so a slip of the pen must not keep
	// an office open for a year.
	MaxExtension = 7 * 24 * time.Hour
)

// An Order is what officials tell offices during a vote. Exactly one of its pointers is set.
// A municipal office that carries it out puts it in its sealed logs, or after the close in the record
// beside them, unless it is a [LeaveOut].
type Order struct {
	Document
	Office    int // it binds this office, and all beneath it
	Cancel    *Cancellation
	Extend    *Extension
	Withdraw  *Withdrawal
	LeaveOut  *LeaveOut
	Reinstate *Reinstatement
	Admit     *Admission
	Delegate  *Delegation
	Revoke    *Revocation
	Register  *Registration

	// These are no part of the document.
	Dispatch Dispatch
	Waivers  []sig.Signature    // of each card of a registration, or nil
	Took     []federation.Lanes // in which the office has registered each card

	counted bool // the vote's seals count those who vote on paper
}

// A Cancellation ends the right to vote of a credential that has no token.
type Cancellation struct {
	Credential sig.PublicKey
	Cause      Cause
	// Replacement is the credential of the roll's reserve that takes over, if the
	// cause is Lost. Otherwise it is zero.
	Replacement sig.PublicKey
	// To is the office that may admit the resident, if the cause is Moved.
	To int
	// Used has, for the move of a paper key, the ids of other offices' questions in which its resident has no vote left. Spaces part them.
	Used string
	// Reinstated is how often the credential has been reinstated before, if the cause can be undone.
	// Orders are public, and this keeps one that has been undone from being sent again.
	Reinstated int
}

// A Cause says why a credential is cancelled. It is published, so it is one of a
// few words and cannot name anyone.
type Cause string

// The causes.
const (
	Lost  Cause = federation.CauseLost // the letter was lost, stolen or damaged, and is replaced
	Paper Cause = "paper"              // the resident votes on paper
	Died  Cause = "died"
	Other Cause = "other"
	Moved Cause = "moved" // the resident takes the right to vote to another office
)

// Causes lists every cause.
var Causes = []Cause{Lost, Paper, Died, Other, Moved}

// CanBeUndone reports whether a cause gives the resident no other way to vote.
func (c Cause) CanBeUndone() bool { return c == Died || c == Other }

// An Extension moves a referendum's closing time later.
type Extension struct {
	Referendum int
	Closes     time.Time // in whole seconds
	Reason     string
	// Paper says that only the paper polls stay open. Otherwise the online ones do, and the paper ones at least as long.
	Paper bool
}

// A Withdrawal ends a vote at an office, so that a corrected manifest can take its place.
// Behind it the office takes no ballot and no order, so its cancellations are final.
type Withdrawal struct{ Reason string }

// NewCancellation returns an order to a municipal office that nobody has signed yet.
func NewCancellation(m *federation.Manifest, office int, c Cancellation) (*Order, error) {
	switch {
	case !m.HasOffice(office) || !m.Offices[office].Municipal():
		return nil, malformed("only an office that takes votes has credentials to cancel")
	case !slices.Contains(Causes, c.Cause):
		return nil, malformed("the cause %.40q is not one of %v", c.Cause, Causes)
	case (c.Cause == Lost) != (c.Replacement != sig.PublicKey{}):
		return nil, malformed("a lost credential needs a replacement, and no other gets one")
	case c.Reinstated < 0 || c.Reinstated > MaxReinstatements || c.Reinstated > 0 && !c.Cause.CanBeUndone():
		return nil, malformed("a cancellation with the cause %q cannot follow %d reinstatements", c.Cause, c.Reinstated)
	}
	body := m.CancellationText(office, c.Credential, string(c.Cause), c.Replacement)
	if c.Cause == Moved {
		if err := checkMove(m, office, c.To); err != nil {
			return nil, err
		}
		body = fmt.Appendf(body, "to %s\n", m.Offices[c.To].ID)
	}
	for _, id := range strings.Fields(c.Used) {
		if _, known := m.ReferendumIndex(id); !known || c.Cause != Moved || !federation.IsPaperKey(c.Credential) {
			return nil, malformed("only the move of a paper key names questions as used, and only those of its vote")
		}
		body = fmt.Appendf(body, "used %s\n", id)
	}
	if c.Reinstated > 0 {
		body = fmt.Appendf(body, "reinstated %d\n", c.Reinstated)
	}
	return newOrder(m, &Order{Office: office, Cancel: &c}, body)
}

// NewExtension returns an order that nobody has signed yet, to an office of any
// level within the referendum's district.
func NewExtension(m *federation.Manifest, office int, e Extension) (*Order, error) {
	if err := checkHolds(m, office, e.Referendum); err != nil {
		return nil, err
	}
	referendum := &m.Referenda[e.Referendum]
	if referendum.IsTest() {
		return nil, malformed("the test cannot be extended, since it must be over before the vote opens")
	}
	e.Closes = e.Closes.UTC().Truncate(time.Second)
	label, planned, closes := extensionLabel, referendum.Closes, "closes"
	if e.Paper {
		label, planned, closes = paperExtensionLabel, referendum.PaperCloses, "closes on paper"
	}
	switch by := e.Closes.Sub(planned); {
	case e.Paper && m.Version < federation.LineageVersion:
		return nil, malformed("under a manifest of version %d the paper polls can be extended only together with the online ones", m.Version)
	case planned.IsZero():
		return nil, malformed("%s has no paper_closes, so its paper polls close with the online ones: extend both", referendum.ID)
	case by <= 0 || by > MaxExtension:
		if deadline := m.DeadlineBefore(e.Referendum, e.Paper, planned); m.ClosingFor(e.Referendum, e.Paper, deadline).Equal(planned) {
			planned, closes = deadline, "has its deadline" // which is the time that officials give
		}
		return nil, malformed("%s %s at %s by the manifest, and the new time must be later, by at most %d days",
			referendum.ID, closes, m.Local(planned).Format(time.RFC3339), MaxExtension/(24*time.Hour))
	}
	body := fmt.Appendf(heading(m, label, e.Referendum, office), "closes %s\n", e.Closes.Format(time.RFC3339))
	body, err := appendReason(body, e.Reason)
	if err != nil {
		return nil, err
	}
	return newOrder(m, &Order{Office: office, Extend: &e}, body)
}

// NewWithdrawal returns an order that nobody has signed yet, to an office of any level.
func NewWithdrawal(m *federation.Manifest, office int, w Withdrawal) (*Order, error) {
	switch {
	case m.Version < federation.LodgingVersion:
		return nil, malformed("a vote under a manifest of version %d cannot be withdrawn", m.Version)
	case !m.HasOffice(office):
		return nil, malformed("the manifest has no office %d", office)
	}
	body, err := appendReason(orderHeading(m, withdrawalLabel, office), w.Reason)
	if err != nil {
		return nil, err
	}
	return newOrder(m, &Order{Office: office, Withdraw: &w}, body)
}

func newOrder(m *federation.Manifest, o *Order, body []byte) (*Order, error) {
	if !secondSeal(m) {
		return nil, malformed("a vote under a manifest of version %d takes no orders", m.Version)
	}
	o.counted = countsPaper(m)
	o.Document = Document{Signers: m.OrderSigners(o.Office), purpose: federation.PurposeOrder, body: body}
	return o, nil
}

// OpenOrder reads an order, and checks that enough officials have signed it.
// Whether it can be carried out is for [Entitlements.Check] to say.
func OpenOrder(m *federation.Manifest, text []byte) (*Order, error) {
	p, read := newDocumentParser(m, "order", text), readCancellation
	switch label, _, _ := bytes.Cut(text, []byte("\n")); string(label) {
	case extensionLabel, paperExtensionLabel:
		read = func(p *textParser) (*Order, error) { return readExtension(p, string(label)) }
	case withdrawalLabel:
		read = readWithdrawal
	case reinstatementLabel:
		read = readReinstatement
	case delegationLabel:
		read = readDelegation
	case revocationLabel:
		read = readRevocation
	case registrationLabel:
		p, read = newBoundedParser(m, "order", text, MaxOrderSize), readRegistration
	case federation.AdmissionLabel:
		return openAdmission(m, text)
	}
	o, err := read(p)
	if err != nil {
		return nil, err
	}
	if err := o.open(m, text); err != nil {
		return nil, fmt.Errorf("order: %w", err)
	}
	return o, nil
}

func readCancellation(p *textParser) (*Order, error) {
	office := p.orderHeading(federation.CancellationLabel)
	c := Cancellation{Credential: p.publicKey("credential"), Cause: Cause(p.key("cause").word())}
	switch {
	case c.Cause == Lost:
		c.Replacement = p.publicKey("replacement")
	case c.Cause == Moved:
		c.To = p.key("to").office()
		for p.err == nil && p.has("used") {
			c.Used = strings.TrimSpace(c.Used + " " + p.key("used").word())
		}
	case p.has("reinstated"):
		c.Reinstated = int(p.key("reinstated").number())
	}
	if p.err != nil {
		return nil, p.err
	}
	return NewCancellation(p.m, office, c)
}

func readExtension(p *textParser, label string) (*Order, error) {
	referendum, office := p.heading(label)
	closes := p.key("closes").time()
	reason := p.key("reason").until("\n")
	if p.err != nil {
		return nil, p.err
	}
	return NewExtension(p.m, office, Extension{referendum, closes, reason, label == paperExtensionLabel})
}

func readWithdrawal(p *textParser) (*Order, error) {
	office := p.orderHeading(withdrawalLabel)
	reason := p.key("reason").until("\n")
	if p.err != nil {
		return nil, p.err
	}
	return NewWithdrawal(p.m, office, Withdrawal{reason})
}

// Encode returns the order's text, with a line for each signature.
func (o *Order) Encode() []byte {
	if o.Admit != nil {
		return o.Admit.appendDeparture(o.Document.Encode())
	}
	return o.Document.Encode()
}

// CauseFor returns why the order would end a credential's right to vote, or "" if it would not.
func (o *Order) CauseFor(credential sig.PublicKey) Cause {
	switch {
	case o.Cancel != nil && o.Cancel.Credential == credential:
		return o.Cancel.Cause
	case o.Register != nil && slices.Contains(o.Register.Cards, credential):
		return Paper
	}
	return ""
}

// Issues returns the credential of the reserve that the order gives out, if any.
func (o *Order) Issues() (_ sig.PublicKey, issues bool) {
	switch {
	case o.Admit != nil:
		return o.Admit.Credential, true
	case o.Cancel != nil:
		return o.Cancel.Replacement, o.Cancel.Cause == Lost
	}
	return sig.PublicKey{}, false
}

// Replacement returns what shows a relay that a complete order has issued a credential.
func (o *Order) Replacement() federation.Replacement {
	r := federation.Replacement{Signatures: [federation.OfficialsQuorum]OfficialSignature(o.Signatures)}
	if o.board != nil {
		r.Board = o.board.Encode()
	}
	if o.Admit != nil {
		r.Lost = o.Admit.Formerly()
	} else {
		r.Lost = o.Cancel.Credential
	}
	return r
}

// Concerns reports whether the order may stand in a referendum's log.
func (o *Order) Concerns(m *federation.Manifest, referendum int) bool {
	if o.Register != nil {
		return o.Register.Lanes&m.Offices[o.Office].LanesOf(referendum) != 0
	}
	return o.Extend == nil || o.Extend.Referendum == referendum
}

// StartingTally returns what a municipal office has counted before its first entry.
func StartingTally(m *federation.Manifest, office, referendum int) Tally {
	t := NewTally(m, referendum)
	t.Paper = m.PaperAtStart(office, referendum)
	return t
}

// CountOrder notes what a carried-out order has changed, apart from the cards that a registration took.
func (t *Tally) CountOrder(o *Order) {
	if o.counted && o.Cancel != nil && o.Cancel.Cause == Paper {
		t.Paper++
	}
	t.Roll = t.Roll.Plus(rollChangeOf(o))
}

// countsPaper reports whether a vote's seals have Tally.Paper.
func countsPaper(m *federation.Manifest) bool { return m.Version >= federation.KeysVersion }
