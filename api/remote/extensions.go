package remote

import (
	"context"
	"sync"

	"referendum/api"
	"referendum/record"
)

// Notify is like [Client.Order], for a holder of the notice's office or an office above that.
func (c *Client) Notify(ctx context.Context, office int, n record.Notice) error {
	return c.insist(ctx, office, api.NoticeDir+c.manifest.Offices[n.Office].ID, n.Order.Encode())
}

// Extension is like [api.Reader.Extension]. It returns the latest that any replica shows, of the office and
// those beneath it or, for a town, of its holders. So an office that cannot be reached is still spoken for. It is nil if none shows one before ctx ends.
func (c *Client) Extension(ctx context.Context, office, referendum int) (latest *record.Order) {
	m, about := c.manifest, map[int]int{} // of which office each is asked
	for other := range m.Offices {
		if m.Covers(office, other) {
			about[other] = other
		} else if m.HoldsFor(other, office) {
			about[other] = office
		}
	}
	var askers sync.WaitGroup
	var mu sync.Mutex
	for asked, subject := range about {
		askers.Go(func() {
			c.ReadEach(ctx, asked, func(r api.Reader) error {
				order, err := r.Extension(subject, referendum)
				mu.Lock()
				defer mu.Unlock()
				if err == nil && (latest == nil || order.Extend.Closes.After(latest.Extend.Closes)) {
					latest = order
				}
				return err
			})
		})
	}
	askers.Wait()
	return latest
}
