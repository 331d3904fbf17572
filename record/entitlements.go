package record

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/sig"
)

// MaxExtensions is how often one referendum can be extended at one office.
const MaxExtensions = 64

// ErrCannotAmend means that a well-signed order does not fit the roll, or the
// orders before it.
var ErrCannotAmend = errors.New("the order cannot be carried out")

// ErrNotAsked is ErrCannotAmend where the order may well fit another referendum.
var ErrNotAsked = cannotAmend("the letter has no vote on what is open")

// IssuedWords end each refusal of a spare letter that somebody has been given. A refusal crosses the network as text, and `admit` goes by this one.
const IssuedWords = "has been issued already"

// WithdrawnWords end each refusal of an order that comes after a withdrawal. A desk goes by them in the same way.
const WithdrawnWords = "the vote is withdrawn"

// Entitlements are what orders have changed in one referendum at one municipal office: who on its
// roll may vote, and until when. Offices and auditors both keep them, so both follow the same rules.
//
// A resident's right to vote is with one credential at a time. Paper, a replacement and a move each
// pass it on, and are never undone. So the rights in a referendum never exceed its electorate and those admitted.
type Entitlements struct {
	manifest           *federation.Manifest
	office, referendum int
	lane               federation.Lanes // the referendum's
	roll               *federation.Roll
	voted              func(place int) bool

	rights              rights
	reinstated          map[int]int            // how often, by place
	arrived             map[sig.PublicKey]bool // the former credentials of those who were admitted
	desks               map[sig.PublicKey]bool // false once revoked
	extensions          int
	closes, paperCloses time.Time // the second is zero if the plan has none
	withdrawn           bool
	entitled            int
	paper               *federation.Split // or nil, unless the roll knows its towns

	closed      bool
	atClose     rights
	total, late Amended
}

// rights has a byte for each place on a roll, or is empty until an order changes one.
type rights []right

// A right is what the latest order has left a place. Those from cancelled on stand for the Causes.
type right uint8

const (
	asFrozen right = iota
	granted
	cancelled
)

func (r rights) of(place int) right {
	if len(r) == 0 {
		return asFrozen
	}
	return r[place]
}

// NewEntitlements returns those of a referendum that has had no order at an office. The function voted says
// whether a place has a token or a saved lodgement in it. An office answers for that moment and an auditor for
// the whole log. Registrations take the same cards for both, since whoever they take can never vote afterwards.
// See [Entitlements.TakeCard] for one whom they pass over.
func NewEntitlements(m *federation.Manifest, office, referendum int, roll *federation.Roll, voted func(place int) bool) *Entitlements {
	return &Entitlements{
		paper:    SplitAtStart(m, office, referendum, roll),
		manifest: m, office: office, referendum: referendum, roll: roll, voted: voted,
		entitled: int(m.Electorate(office, referendum) - m.PaperAtStart(office, referendum)), lane: m.Offices[office].LanesOf(referendum),
		closes: m.Referenda[referendum].Closes, paperCloses: m.Referenda[referendum].PaperCloses,
		reinstated: map[int]int{}, arrived: map[sig.PublicKey]bool{}, desks: map[sig.PublicKey]bool{},
	}
}

// Entitled reports whether the credential at a place on the roll may have a token:
// it is of the electorate or has been issued, and is neither cancelled nor a paper key.
// A withdrawal does not change this, since the tokens from before it stand.
func (a *Entitlements) Entitled(place int) bool { return a.entitledBy(a.rights, place) }

// EntitledOnline is Entitled without the orders that came after the close.
func (a *Entitlements) EntitledOnline(place int) bool { return a.entitledBy(a.online(), place) }

// CancelledOnline reports whether the orders from before the close leave a place cancelled.
func (a *Entitlements) CancelledOnline(place int) bool { return a.online().of(place) >= cancelled }

func (a *Entitlements) online() rights {
	if a.closed {
		return a.atClose
	}
	return a.rights
}

func (a *Entitlements) entitledBy(r rights, place int) bool {
	if r.of(place) != asFrozen {
		return r.of(place) == granted
	}
	return !a.isSpare(place) && a.asks(place) && !a.roll.OnPaper(place)
}

func (a *Entitlements) isSpare(place int) bool { return a.manifest.Offices[a.office].IsSpare(place) }

// asks reports whether the referendum is put to the class and town that a place on the roll belongs to.
func (a *Entitlements) asks(place int) bool { return a.lanesAt(place)&a.lane != 0 }

func (a *Entitlements) lanesAt(place int) federation.Lanes {
	return a.manifest.Offices[a.office].LanesAt(place)
}

// Cause returns why the credential at a place has lost its right to vote, or "" if it has not.
// That is Paper for a paper key and for a registered card too.
func (a *Entitlements) Cause(place int) Cause {
	switch r := a.rights.of(place); {
	case r >= cancelled:
		return Causes[r-cancelled]
	case a.roll.OnPaper(place) && a.asks(place):
		return Paper
	}
	return ""
}

// Reinstated returns how often the cancellation of a place has been undone.
func (a *Entitlements) Reinstated(place int) int { return a.reinstated[place] }

// Electorate returns the number of entitled credentials.
func (a *Entitlements) Electorate() int { return a.entitled }

// ElectorateOnline is Electorate without the orders that came after the close. It goes through the whole roll.
func (a *Entitlements) ElectorateOnline() (entitled uint64) {
	for place := range a.roll.Len() {
		if a.EntitledOnline(place) {
			entitled++
		}
	}
	return entitled
}

// Counts returns what all orders have done, and what those after the close have.
func (a *Entitlements) Counts() (total, late Amended) { return a.total, a.late }

// PaperByTown returns how many residents of each town in a shared box are registered for paper. It is nil unless the roll knows its towns.
func (a *Entitlements) PaperByTown() []uint64 {
	if a.paper == nil {
		return nil
	}
	return slices.Clone(a.paper.ByTown)
}

// Split returns the encoded [federation.Split] that proves those numbers, or nil likewise.
func (a *Entitlements) Split() []byte {
	if a.paper == nil {
		return nil
	}
	return a.paper.Encode()
}

// Closes returns when the referendum's online polls close at this office.
func (a *Entitlements) Closes() time.Time { return a.closes }

// LastPoll returns when its paper polls close, which is no earlier.
func (a *Entitlements) LastPoll() time.Time {
	if a.TakesLateOrders() {
		return a.paperCloses
	}
	return a.closes
}

// TakesLateOrders reports whether the paper polls close after the online ones, so that orders can follow the close.
func (a *Entitlements) TakesLateOrders() bool { return a.paperCloses.After(a.closes) }

// MayHaveLateOrders reports whether any office's paper polls can outlast its online ones, by the plan or by an extension.
func MayHaveLateOrders(m *federation.Manifest, referendum int) bool {
	r := &m.Referenda[referendum]
	return r.PaperCloses.After(r.Closes) || m.Version >= federation.LineageVersion && !r.PaperCloses.IsZero()
}

// Close notes the end of the sealed log. Later orders are those of the record beside it.
func (a *Entitlements) Close() { a.closed, a.atClose = true, slices.Clone(a.rights) }

// Check says why an opened order cannot be the next, and changes nothing. An office must also make sure that
// a cancelled credential has not voted, and an auditor that all who have are entitled at the end.
func (a *Entitlements) Check(o *Order) error {
	switch {
	case !a.manifest.Covers(o.Office, a.office):
		return cannotAmend("it is addressed to %s", a.manifest.Offices[o.Office].ID)
	case !o.Concerns(a.manifest, a.referendum):
		return cannotAmend("it is of another referendum")
	case a.manifest.IsTest(a.referendum) && o.Withdraw == nil:
		return ErrNotAsked
	case a.withdrawn:
		return cannotAmend(WithdrawnWords)
	case a.closed && (o.Withdraw != nil || !a.TakesLateOrders()):
		return cannotAmend("the office has closed this referendum")
	case o.Cancel != nil:
		return a.checkCancellation(o.Cancel)
	case o.Reinstate != nil:
		return a.checkReinstatement(o.Reinstate)
	case o.Admit != nil:
		return a.checkAdmission(o.Admit)
	case o.Extend != nil:
		return a.checkExtension(o.Extend)
	case o.Delegate != nil:
		return a.checkDelegation(o.Delegate)
	case o.Revoke != nil:
		return a.checkDelegated(o.Revoke.Desk)
	case o.Register != nil:
		return a.checkDelegated(o.Register.Desk)
	}
	return nil
}

func (a *Entitlements) checkExtension(e *Extension) error {
	switch {
	case a.closed && !e.Paper:
		return cannotAmend("the office has closed this referendum online, which is final. To extend its paper polls, give --paper")
	case !e.Closes.After(a.closesFor(e)):
		return cannotAmend("voting is extended until %s already", a.manifest.Local(a.closesFor(e)).Format(time.RFC3339))
	case a.extensions == MaxExtensions:
		return cannotAmend("voting has been extended %d times, which is the limit", MaxExtensions)
	}
	return nil
}

// closesFor returns the closing time that an extension would move.
func (a *Entitlements) closesFor(e *Extension) time.Time {
	if e.Paper {
		return a.LastPoll()
	}
	return a.closes
}

func (a *Entitlements) checkCancellation(c *Cancellation) error {
	switch place, found := a.roll.Index(c.Credential); {
	case !found:
		return cannotAmend("the credential is not on the roll")
	case a.roll.OnPaper(place):
		return cannotAmend("the resident votes on paper, and has no credential")
	case a.Cause(place) != "":
		return cannotAmend("the credential is cancelled already, with the cause %q", a.Cause(place))
	case !a.asks(place):
		return ErrNotAsked
	case !a.Entitled(place):
		return cannotAmend("the credential is of the reserve, and was never issued")
	case c.Cause.CanBeUndone() && c.Reinstated != a.reinstated[place]:
		return cannotAmend("it was signed for another time: the credential has been reinstated %d times", a.reinstated[place])
	case c.Cause == Lost:
		return a.checkReplacement(place, c.Replacement)
	}
	return nil
}

func (a *Entitlements) checkReplacement(lost int, replacement sig.PublicKey) error {
	if err := a.checkSpare("replacement", replacement); err != nil {
		return err
	}
	if place, _ := a.roll.Index(replacement); a.lanesAt(place) != a.lanesAt(lost) {
		return cannotAmend("the replacement is for other questions than the lost letter: take one of the resident's own class and place")
	}
	return nil
}

func (a *Entitlements) checkSpare(what string, credential sig.PublicKey) error {
	switch place, found := a.roll.Index(credential); {
	case !found || !a.isSpare(place):
		return cannotAmend("the %s is not of the roll's reserve", what)
	case a.rights.of(place) != asFrozen:
		return cannotAmend("the %s %s", what, IssuedWords)
	}
	return nil
}

func (a *Entitlements) checkReinstatement(r *Reinstatement) error {
	switch place, found := a.roll.Index(r.Credential); {
	case !found || a.Cause(place) == "":
		return cannotAmend("the credential is not cancelled")
	case !a.Cause(place).CanBeUndone():
		return cannotAmend("a cancellation with the cause %q cannot be undone", a.Cause(place))
	case r.Reinstated != a.reinstated[place]:
		return cannotAmend("it undoes another cancellation of this credential")
	}
	return nil
}

func (a *Entitlements) checkAdmission(admission *Admission) error {
	former, fromHere := a.roll.Index(admission.Formerly())
	d := admission.Departure
	switch withinBox := d != nil && d.From == a.office; {
	case withinBox && (!fromHere || !a.hasLeft(former)):
		return cannotAmend("the resident's former letter has not been cancelled here for a move")
	case fromHere && !withinBox: // only a lying office signs that, and no holder would record both of these voters
		return cannotAmend("the departure is of a credential on this office's own roll")
	case a.arrived[admission.Formerly()]:
		return cannotAmend("the resident has been admitted already")
	case d != nil && slices.Contains(d.Used, a.referendum):
		return cannotAmend("the resident brings no vote on %s along", a.manifest.Referenda[a.referendum].ID)
	}
	if place, found := a.roll.Index(admission.Credential); found && !a.asks(place) {
		return ErrNotAsked
	}
	return a.checkSpare("letter", admission.Credential)
}

// hasLeft reports whether a place that is said to have moved within its box has no vote in the referendum, and never will.
func (a *Entitlements) hasLeft(place int) bool { return a.Cause(place) == Moved || !a.asks(place) }

// checkDelegation refuses a key that has been revoked, or anybody could send its delegation again.
func (a *Entitlements) checkDelegation(d *Delegation) error {
	switch _, known := a.desks[d.Desk]; {
	case known:
		return cannotAmend("this key has been delegated before, so make a new one")
	case len(a.desks) == MaxDesks:
		return cannotAmend("%d keys have been delegated, which is the limit", MaxDesks)
	}
	return nil
}

func (a *Entitlements) checkDelegated(desk sig.PublicKey) error {
	switch good, known := a.desks[desk]; {
	case !known:
		return cannotAmend("officials have not delegated this key")
	case !good:
		return cannotAmend("officials have revoked this key")
	}
	return nil
}

// Apply carries out an order that has passed Check. It returns the places that it has cancelled, in the order of their credentials.
func (a *Entitlements) Apply(o *Order) (ended []int) {
	done := Amended{RollChanges: rollChangeOf(o)}
	switch {
	case o.Extend != nil && o.Extend.Paper:
		a.paperCloses, a.extensions = o.Extend.Closes, a.extensions+1
	case o.Extend != nil:
		a.closes, a.extensions = o.Extend.Closes, a.extensions+1
	case o.Withdraw != nil:
		a.withdrawn = true
	case o.Delegate != nil:
		a.desks[o.Delegate.Desk] = true
	case o.Revoke != nil:
		a.desks[o.Revoke.Desk] = false
	case o.Reinstate != nil:
		a.reinstated[a.grant(o.Reinstate.Credential)]++
	case o.Admit != nil:
		a.grant(o.Admit.Credential)
		a.arrived[o.Admit.Formerly()] = true
	case o.Register != nil:
		ended = a.register(o.Register.Cards)
		done.Paper = uint64(len(ended))
	case o.Cancel != nil:
		place, _ := a.roll.Index(o.Cancel.Credential)
		a.cancel(place, o.Cancel.Cause)
		ended = []int{place}
		if o.Cancel.Cause == Lost {
			a.grant(o.Cancel.Replacement)
		}
		if o.Cancel.Cause == Paper {
			done.Paper = 1
		}
	}
	a.total = a.total.Plus(done)
	if a.closed {
		a.late = a.late.Plus(done)
	}
	return ended
}

func (a *Entitlements) register(cards []sig.PublicKey) (taken []int) {
	for _, card := range cards {
		if place, found := a.roll.Index(card); found && a.Entitled(place) && !a.voted(place) {
			a.cancel(place, Paper)
			taken = append(taken, place)
		}
	}
	return taken
}

// TakeCard is for an office that has lost the lodgement for which a registration passed over a card. An auditor sees
// no such lodgement, and so has that registration take the card. It is late if it came after the close.
func (a *Entitlements) TakeCard(place int, late bool) {
	a.cancel(place, Paper)
	a.total.Paper++
	if late {
		a.late.Paper++
	} else if a.closed {
		a.atClose[place] = a.rights[place]
	}
}

func (a *Entitlements) grant(credential sig.PublicKey) (place int) {
	place, _ = a.roll.Index(credential)
	a.set(place, granted)
	a.entitled++
	return place
}

func (a *Entitlements) cancel(place int, cause Cause) {
	a.set(place, cancelled+right(slices.Index(Causes, cause)))
	a.entitled--
	if cause == Paper && a.paper != nil {
		a.paper.Add(a.roll, place)
	}
}

func (a *Entitlements) set(place int, r right) {
	if a.rights == nil {
		a.rights = make(rights, a.roll.Len())
	}
	a.rights[place] = r
}

func cannotAmend(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCannotAmend, fmt.Sprintf(format, args...))
}

// maxOrders bounds the orders in one sealed log. It has only the registrations that took a card, and one withdrawal at most.
func maxOrders(m *federation.Manifest) uint64 {
	switch {
	case !secondSeal(m):
		return 0
	case m.Version < federation.LodgingVersion:
		return federation.MaxRoll + MaxExtensions + 1
	}
	return federation.MaxRoll*MaxOrdersOfCredential + 2*MaxDesks + MaxExtensions + 1
}
