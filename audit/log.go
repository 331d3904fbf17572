package audit

import (
	"cmp"
	"context"
	"fmt"

	"referendum/api"
	"referendum/elgamal"
	"referendum/lodging"
	"referendum/record"
)

var errNoOrdersForVoided = fmt.Errorf(
	"%w: its seal takes voters off those dropped or not served, and it shows no record of the orders after the close that would allow that", api.ErrUnreachable)

// checkLog recounts one sealed log. Its stretches are checked side by side and counted
// in order. It stops at the first fault.
func (o *municipal) checkLog(ctx context.Context, seal *record.SignedSeal) error {
	opening, log, err := o.readLog(ctx, seal.Seal, o.width)
	if err != nil {
		return err
	}
	lane, err := o.readLane(ctx, seal.Seal, opening)
	if err != nil {
		return err
	}
	o.checkHolders(ctx, opening)
	var keys *record.KeySet
	if opening != nil {
		keys = opening.Keys
	}
	check := func(s stretch) (checkedStretch, error) { return o.checkStretch(seal.Referendum, keys, lane, s) }

	count := newRecount(o.manifest, o.roll, seal.Seal, opening)
	for checked, fault := range inOrder(o.width, log, check) {
		if err := o.countStretch(count, checked); err != nil {
			return err
		}
		if fault != nil {
			return fault
		}
	}
	if err := count.finish(); err != nil {
		return err
	}
	o.noteBatchList(opening, count.batchIDs)
	o.checkCuts(ctx, seal.Seal, count.batchIDs)
	o.checkKeptOut(ctx, seal.Seal, o.roll, count.absent)
	knowsOrders := o.checkLateOrders(ctx, count)
	switch err := count.checkDropped(); {
	case err != nil && knowsOrders:
		return err
	case err != nil:
		o.fail(place{o.office, seal.Referendum}, errNoOrdersForVoided)
	case knowsOrders:
		o.noteVoided(place{o.office, seal.Referendum}, count.voided())
		o.checkSplit(ctx, count)
	}
	if count.changes.any() {
		o.update(func(r *Report) { r.Changes = append(r.Changes, count.changes) })
	}
	return nil
}

// A checkedStretch is what a stretch holds before its first fault.
type checkedStretch struct {
	batches []Batch
	sum     elgamal.Sum // of their encrypted ballots, if they have any
	mixes   []checkedMix
	tail    tail
	orders  []*record.Order // the tail's first entries, opened
}

// checkStretch takes no keys if the log has no closing, and no lane if it may have no mixed batch.
func (o *checker) checkStretch(referendum int, keys *record.KeySet, lane *lodging.Lane, s stretch) (c checkedStretch, err error) {
	c.batches, err = o.checkGroups(referendum, s.groups)
	if err := cmp.Or(c.checkProofs(keys, referendum), err); err != nil {
		return c, err
	}
	if c.mixes, err = o.checkMixes(lane, s.mixed); err != nil {
		return c, err
	}
	if c.orders, err = o.checkTail(&s.tail); err == nil {
		c.tail = s.tail
	}
	return c, err
}

func (o *municipal) countStretch(count *recount, c checkedStretch) error {
	for _, order := range c.orders {
		o.checkSigners(place{o.office, noReferendum}, &order.Document)
	}
	if err := count.addStretch(c, o.count); err != nil {
		return err
	}
	o.advance(len(c.tail.entries))
	for i := 0; o.options.Order != nil && i < len(c.orders); i++ {
		o.options.Order(c.orders[i])
	}
	if o.options.NotServed == nil {
		return nil
	}
	for _, entry := range c.tail.entries[len(c.orders):] {
		o.options.NotServed(o.office, count.seal.Referendum, entry.Request.Credential)
	}
	return nil
}
