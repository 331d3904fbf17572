package remote

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/majority"
	"referendum/record"
)

// Notify is like [Client.Order], for a holder of the announcement's office or an office above that.
func (c *Client) Notify(ctx context.Context, office int, n record.Announcement) error {
	return c.insist(ctx, office, api.AnnouncementDir+c.manifest.Offices[n.Office].ID, n.Order.Encode())
}

// Extension is like [api.Reader.Extension]. It returns the latest that is shown by the office, its parent, those beneath
// it or, for a town, its holders. So an office that cannot be reached is still spoken for. Nil without an error means
// that at least one of them has answered by a majority, and that none has shown an extension.
func (c *Client) Extension(ctx context.Context, office, referendum int) (latest *record.Order, _ error) {
	m, answered := c.manifest, new(atomic.Bool)
	var askers sync.WaitGroup
	var mu sync.Mutex
	for asked := range m.Offices {
		subject := office
		if m.Covers(office, asked) {
			subject = asked
		} else if !m.RecordsFor(asked, office) && asked != m.Offices[office].Parent {
			continue
		}
		askers.Go(func() {
			err := majority.Once(ctx, m, asked, func(ctx context.Context, id federation.ReplicaID) (order *record.Order, err error) {
				if err = c.persist(ctx, func() (again bool, err error) {
					order, err = c.reader(ctx, id, 0).Extension(subject, referendum)
					return errors.Is(err, api.ErrBusy), err
				}); errors.Is(err, api.ErrNotFound) {
					return nil, nil
				}
				return order, err
			}).Each(func(_ int, order *record.Order) bool {
				mu.Lock()
				defer mu.Unlock()
				if order != nil && (latest == nil || order.Extend.Closes.After(latest.Extend.Closes)) {
					latest = order
				}
				return false // it hears them all, since a liar and a replica that lags are a majority
			})
			if err == nil {
				answered.Store(true)
			}
		})
	}
	if askers.Wait(); latest == nil && !answered.Load() {
		return nil, fmt.Errorf("%w: no office that would know of an extension of %s has answered", api.ErrUnreachable, m.Offices[office].ID)
	}
	return latest, nil
}
