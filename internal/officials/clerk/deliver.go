package clerk

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/internal/base/fan"
	"referendum/record"
)

const (
	// officesAtOnce bounds the connections that Deliver keeps open, for orders and for announcements each.
	officesAtOnce = 256
	// glance is how long an office that is about to close is kept waiting for a look at its parent.
	glance = time.Second
)

// A Delivery is what became of an errand at one office.
type Delivery struct {
	Office int
	Err    error // as from [remote.Client.Order]
	// Untold says who may still take the office for closed at the old time, although it has the order.
	Untold error
}

// ToEach runs an errand at some offices side by side, and gives each so long.
func ToEach(ctx context.Context, offices []int, timeout time.Duration, errand func(ctx context.Context, office int) error) []Delivery {
	deliveries := make([]Delivery, len(offices))
	var senders errgroup.Group
	senders.SetLimit(officesAtOnce)
	for i, office := range offices {
		senders.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			deliveries[i] = Delivery{Office: office, Err: errand(ctx, office)}
			return nil
		})
	}
	_ = senders.Wait() // each error is kept with its office
	return deliveries
}

// A courier takes one extension round.
type courier struct {
	client *remote.Client
	limit  func() (context.Context, context.CancelFunc)
	glance time.Duration
	// These have a step for each office with a parent, which does its work once for all beneath.
	failed, tellParent map[int]step
}

type step func(record.Announcement) error

// once takes a step with the first announcement that it is given, and gives all the same answer.
func once(take step) step {
	var first sync.Once
	var err error
	return func(n record.Announcement) error {
		first.Do(func() { err = take(n) })
		return err
	}
}

// Deliver hands an extension to every municipal office that it binds. Once an office has it, it
// tells that office's holders and the offices above. Each errand gets its own context from limit,
// so that offices which are down hold up no others for long.
func Deliver(client *remote.Client, order *record.Order, limit func() (context.Context, context.CancelFunc)) []Delivery {
	m, c := client.Manifest(), courier{client, limit, glance, map[int]step{}, map[int]step{}}
	var announcements []record.Announcement
	for office := range m.Offices {
		if n, err := record.NewAnnouncement(m, office, order); err == nil {
			announcements = append(announcements, n)
			c.plan(n)
		}
	}
	deliveries := make([]Delivery, len(announcements))
	ordering, telling := make(chan struct{}, officesAtOnce), make(chan struct{}, officesAtOnce)
	var senders sync.WaitGroup
	for i, n := range announcements {
		senders.Go(func() {
			d := &deliveries[i]
			ordering <- struct{}{}
			d.Office, d.Err = n.Office, c.order(n)
			if <-ordering; d.Err == nil {
				telling <- struct{}{}
				d.Untold = errors.Join(c.tellHolders(n), c.alongPath(n, c.tellParent))
				<-telling
			}
		})
	}
	senders.Wait()
	return deliveries
}

func (c courier) plan(n record.Announcement) {
	m := c.client.Manifest()
	for _, office := range n.Path(m) {
		c.failed[office] = once(func(n record.Announcement) error { return c.checkSlot(office, n.Order.Extend.Referendum) })
		c.tellParent[office] = once(func(n record.Announcement) error {
			ctx, cancel := c.limit()
			defer cancel()
			return c.tell(ctx, m.Offices[office].Parent, n)
		})
	}
}

func (c courier) alongPath(n record.Announcement, steps map[int]step) error {
	path := n.Path(c.client.Manifest())
	errs := make([]error, len(path))
	var walkers sync.WaitGroup
	for i, office := range path {
		walkers.Go(func() { errs[i] = steps[office](n) })
	}
	walkers.Wait()
	return errors.Join(errs...)
}

func (c courier) order(n record.Announcement) error {
	if err := c.alongPath(n, c.failed); err != nil {
		return err
	}
	ctx, cancel := c.limit()
	defer cancel()
	return c.client.Order(ctx, n.Office, n.Order)
}

// checkSlot keeps an office from being extended whose ballots no total would count.
func (c courier) checkSlot(office, referendum int) error {
	m := c.client.Manifest()
	if time.Now().Before(m.Referenda[referendum].Closes) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.glance)
	defer cancel()
	parent := m.Offices[office].Parent
	slot, _ := m.Offices[parent].Slot(office)
	if fillings, _ := (remote.AtOnce{Client: c.client}).Fillings(ctx, parent, referendum); fillings != nil && fillings[slot].Declaration != nil {
		return fmt.Errorf("%w: %s has recorded %s as failed, so no total would count more ballots", api.ErrRefused, m.Offices[parent].ID, m.Offices[office].ID)
	}
	return nil
}

func (c courier) tell(ctx context.Context, office int, n record.Announcement) error {
	if err := c.client.Notify(ctx, office, n); err != nil {
		return fmt.Errorf("%s has not noted the extension: %w", c.client.Manifest().Offices[office].ID, err)
	}
	return nil
}

// tellHolders is done when a majority of the town's recorders knows. Half is too few: one of those may be in the town's
// own hands, and could warrant a count together with the other half.
func (c courier) tellHolders(n record.Announcement) (all error) {
	ctx, cancel := c.limit()
	defer cancel()
	m := c.client.Manifest()
	holders, told := m.Recorders(n.Office), []int(nil)
	for a := range fan.Once(ctx, len(holders), func(ctx context.Context, i int) (int, error) { return holders[i], c.tell(ctx, holders[i], n) }) {
		if all = errors.Join(all, a.Err); a.Err == nil {
			told = append(told, a.Value)
		}
		if m.MostRecorders(n.Office, told) {
			return nil
		}
	}
	return all
}
