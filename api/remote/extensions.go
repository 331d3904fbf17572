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

// Extension is like [api.Reader.Extension]. It returns the latest that any replica shows, of the office or, for
// a town, of its holders. So a town that cannot be reached is still spoken for. It is nil if none shows one before ctx ends.
func (c *Client) Extension(ctx context.Context, office, referendum int) (latest *record.Order) {
	offices := []int{office}
	if c.manifest.Offices[office].Municipal() {
		offices = append(offices, c.manifest.Holders(office)...)
	}
	var askers sync.WaitGroup
	var mu sync.Mutex
	for _, asked := range offices {
		askers.Go(func() {
			c.ReadEach(ctx, asked, func(r api.Reader) error {
				order, err := r.Extension(office, referendum)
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
