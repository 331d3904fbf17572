package clerk

import (
	"context"

	"golang.org/x/sync/errgroup"

	"referendum/api/remote"
	"referendum/record"
)

// officesAtOnce bounds the connections that Deliver keeps open.
const officesAtOnce = 256

// A Delivery is what became of an order at one municipal office.
type Delivery struct {
	Office int
	Err    error // as from [remote.Client.Order]
}

// Deliver hands an order to every municipal office that it binds. Each gets its own
// context from limit, so that offices which are down hold up no others for long.
func Deliver(client *remote.Client, order *record.Order, limit func() (context.Context, context.CancelFunc)) []Delivery {
	m := client.Manifest()
	var deliveries []Delivery
	for office := range m.Offices {
		if m.Offices[office].Municipal() && m.Covers(order.Office, office) {
			deliveries = append(deliveries, Delivery{Office: office})
		}
	}
	var senders errgroup.Group
	senders.SetLimit(officesAtOnce)
	for i := range deliveries {
		senders.Go(func() error {
			ctx, cancel := limit()
			defer cancel()
			deliveries[i].Err = client.Order(ctx, deliveries[i].Office, order)
			return nil
		})
	}
	_ = senders.Wait() // each error is kept with its office
	return deliveries
}
