package record

import (
	"errors"
	"fmt"
	"time"

	"referendum/federation"
	"referendum/sig"
)

// MaxExtensions is how often one referendum can be extended at one office.
const MaxExtensions = 64

// ErrCannotAmend means that a well-signed order does not fit the roll, or the
// orders before it.
var ErrCannotAmend = errors.New("the order cannot be carried out")

// Amendments are what orders have changed at one municipal office: who on its
// roll may vote, and until when. Offices and auditors both keep them, so both
// follow the same rules.
//
// Each cancellation takes one entitled credential away and adds at most one, so
// the number of entitled credentials never exceeds the manifest's electorate.
type Amendments struct {
	manifest *federation.Manifest
	office   int
	roll     *federation.Roll

	cancelled  map[int]*Order       // by place
	issued     map[int]*Order       // the same, of the reserve
	extensions map[int][]*Extension // by referendum, in the order of their times
	final      []*Order             // the cancellations in their order, and then any withdrawal
	withdrawal *Order
}

// NewAmendments returns those of an office that has had no order.
func NewAmendments(m *federation.Manifest, office int, roll *federation.Roll) *Amendments {
	return &Amendments{
		manifest: m, office: office, roll: roll,
		cancelled: map[int]*Order{}, issued: map[int]*Order{}, extensions: map[int][]*Extension{},
	}
}

// Entitled reports whether the credential at a place on the roll may have a token:
// it is of the electorate or replaces a lost one, and is neither cancelled nor a paper key.
// A withdrawal does not change this, since the tokens from before it stand.
func (a *Amendments) Entitled(place int) bool {
	return (place < a.roll.Electorate() || a.issued[place] != nil) && a.cancelled[place] == nil && !a.roll.OnPaper(place)
}

// Electorate returns the number of entitled credentials.
func (a *Amendments) Electorate() int {
	return a.roll.Electorate() - a.roll.Paper() + len(a.issued) - len(a.cancelled)
}

// Withdrawal returns the order that withdrew the vote, or nil.
func (a *Amendments) Withdrawal() *Order { return a.withdrawal }

// Final returns all cancellations and then the withdrawal, or nil before that. The list never changes.
func (a *Amendments) Final() []*Order {
	if a.withdrawal == nil {
		return nil
	}
	return a.final
}

// Cancellation returns the order that cancelled the credential at a place, or nil.
func (a *Amendments) Cancellation(place int) *Order { return a.cancelled[place] }

// Issue returns the order that gave out the credential at a place of the reserve, or nil.
func (a *Amendments) Issue(place int) *Order { return a.issued[place] }

// Replacements returns the proof for each of some credentials that an order has issued.
func (a *Amendments) Replacements(credentials []sig.PublicKey) map[sig.PublicKey]federation.Replacement {
	if len(a.issued) == 0 {
		return nil
	}
	proofs := map[sig.PublicKey]federation.Replacement{}
	for _, credential := range credentials {
		if place, found := a.roll.Index(credential); found && a.issued[place] != nil {
			proofs[credential] = a.issued[place].Replacement()
		}
	}
	return proofs
}

// Closes returns a referendum's closing time at this office.
func (a *Amendments) Closes(referendum int) time.Time {
	if made := a.extensions[referendum]; len(made) > 0 {
		return made[len(made)-1].Closes
	}
	return a.manifest.Referenda[referendum].Closes
}

// Check says why an opened order cannot be the next, and changes nothing. It does
// not know who has a token: the caller must make sure that a cancelled credential has none.
func (a *Amendments) Check(o *Order) error {
	if !a.manifest.Covers(o.Office, a.office) {
		return cannotAmend("it is addressed to %s", a.manifest.Offices[o.Office].ID)
	}
	if a.withdrawal != nil {
		return cannotAmend("the vote is withdrawn")
	}
	if o.Withdraw != nil {
		return nil
	}
	if o.Cancel != nil {
		return a.checkCancellation(o.Cancel)
	}
	switch closes := a.Closes(o.Extend.Referendum); {
	case !o.Extend.Closes.After(closes):
		return cannotAmend("voting is extended until %s already", closes.Format(time.RFC3339))
	case len(a.extensions[o.Extend.Referendum]) == MaxExtensions:
		return cannotAmend("voting has been extended %d times, which is the limit", MaxExtensions)
	}
	return nil
}

func (a *Amendments) checkCancellation(c *Cancellation) error {
	switch place, found := a.roll.Index(c.Credential); {
	case !found:
		return cannotAmend("the credential is not on the roll")
	case a.cancelled[place] != nil:
		return cannotAmend("the credential is cancelled already")
	case a.roll.OnPaper(place):
		return cannotAmend("the resident votes on paper, and has no credential")
	case !a.Entitled(place):
		return cannotAmend("the credential is of the reserve, and was never issued")
	case c.Cause != Lost:
		return nil
	}
	switch place, found := a.roll.Index(c.Replacement); {
	case !found || place < a.roll.Electorate():
		return cannotAmend("the replacement is not of the roll's reserve")
	case a.issued[place] != nil:
		return cannotAmend("the replacement has been issued already")
	}
	return nil
}

// Apply carries out an order that has passed Check.
func (a *Amendments) Apply(o *Order) {
	if o.Extend != nil {
		a.extensions[o.Extend.Referendum] = append(a.extensions[o.Extend.Referendum], o.Extend)
		return
	}
	a.final = append(a.final, o)
	if o.Withdraw != nil {
		a.withdrawal = o
		return
	}
	place, _ := a.roll.Index(o.Cancel.Credential)
	if a.cancelled[place] = o; o.Cancel.Cause == Lost {
		place, _ = a.roll.Index(o.Cancel.Replacement)
		a.issued[place] = o
	}
}

func cannotAmend(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCannotAmend, fmt.Sprintf(format, args...))
}

// maxOrders bounds the orders in one sealed log. A roll's credentials are
// cancelled once at most, and it is withdrawn once at most.
func maxOrders(m *federation.Manifest) uint64 {
	if !secondSeal(m) {
		return 0
	}
	return federation.MaxRoll + MaxExtensions + 1
}
