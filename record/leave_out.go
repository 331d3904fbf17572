package record

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
)

const (
	leaveOutLabel = "referendum leave out v1"

	acceptKey, acceptedLoss = "accept", "loss"

	// MaxLeaveOutLife is how far ahead of an office's clock an order to leave out a keeper may end.
	// Officials judge the faults of one day, and a virtual machine that is resumed later still has its occasion.
	MaxLeaveOutLife = 48 * time.Hour
)

// A LeaveOut lets an office go on without a keeper that is gone for good. It binds only the office
// that it names, at any level. It changes no right to vote and no count, so it is in no sealed log,
// and replicas take it even while their office can commit nothing.
type LeaveOut struct {
	Keeper int       // an office
	Until  time.Time // in whole seconds; from then on no replica takes the order
	// Occasions has a number for each of the office's replicas, as its status gave it, or 0. A replica has a new one
	// after each start and each loss of a leader, and then refuses the order. So no copy of it decides a later restore.
	Occasions []uint64
	// AcceptsLoss lets an office that has lost data go on although only that keeper may have its last entries.
	AcceptsLoss bool
}

// HoldsAt reports whether a replica whose clock shows that time takes the order.
func (l *LeaveOut) HoldsAt(now time.Time) bool {
	return now.Before(l.Until) && l.Until.Sub(now) <= MaxLeaveOutLife
}

// NewLeaveOut returns an order that nobody has signed yet. A vote under any manifest takes it.
func NewLeaveOut(m *federation.Manifest, office int, l LeaveOut) (*Order, error) {
	if !m.HasOffice(office) || !m.HasOffice(l.Keeper) {
		return nil, malformed("the manifest has no such office")
	}
	id, keepers := m.Offices[office].ID, m.Offices[office].Keepers
	switch {
	case !slices.Contains(keepers, l.Keeper):
		return nil, malformed("%s is no keeper of %s", m.Offices[l.Keeper].ID, id)
	case len(keepers) == 1:
		return nil, malformed("%s is the only keeper of %s, so it must be rebuilt", m.Offices[l.Keeper].ID, id)
	case len(l.Occasions) != len(m.Offices[office].Replicas):
		return nil, malformed("the order must name an occasion for each replica of %s", id)
	}
	l.Until = l.Until.UTC().Truncate(time.Second)
	body := fmt.Appendf(nil, "%s\nmanifest %x\noffice %s\nkeeper %s\nuntil %s\n",
		leaveOutLabel, m.Hash[:], id, m.Offices[l.Keeper].ID, l.Until.Format(time.RFC3339))
	for _, occasion := range l.Occasions {
		body = fmt.Appendf(body, "occasion %d\n", occasion)
	}
	if l.AcceptsLoss {
		body = fmt.Appendf(body, "%s %s\n", acceptKey, acceptedLoss)
	}
	document := Document{Signers: m.OrderSigners(office), purpose: federation.PurposeOrder, body: body}
	return &Order{Document: document, Office: office, LeaveOut: &l}, nil
}

// OpenPosted reads any order that is posted to a replica. It alone reads a [LeaveOut],
// so whoever reads the orders of a log never meets one.
func OpenPosted(m *federation.Manifest, text []byte) (*Order, error) {
	if !bytes.HasPrefix(text, []byte(leaveOutLabel)) {
		return OpenDispatched(m, text)
	}
	p := newDocumentParser(m, "order", text)
	p.opening(leaveOutLabel)
	office := p.key("office").office()
	l := LeaveOut{Keeper: p.key("keeper").office(), Until: p.key("until").time()}
	for p.err == nil && len(l.Occasions) < len(m.Offices[office].Replicas) {
		l.Occasions = append(l.Occasions, p.key("occasion").number())
	}
	l.AcceptsLoss = p.has(acceptKey) // the order is written anew and compared, which checks the rest of that line
	if p.err != nil {
		return nil, p.err
	}
	o, err := NewLeaveOut(m, office, l)
	if err != nil {
		return nil, err
	}
	if err := o.open(m, text); err != nil {
		return nil, fmt.Errorf("order: %w", err)
	}
	return o, nil
}
