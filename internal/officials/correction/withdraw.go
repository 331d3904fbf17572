package correction

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/fan"
	"referendum/internal/officials/clerk"
	"referendum/record"
)

// askAgain paces the questions to an office that has not heard of every withdrawal.
const askAgain = 200 * time.Millisecond

// Withdraw hands a withdrawal to every municipal office that it binds, and gives each so long to confirm it.
func Withdraw(ctx context.Context, client *remote.Client, order *record.Order, timeout time.Duration) []clerk.Delivery {
	m := client.Manifest()
	var towns []int
	for office := range m.Offices {
		if m.Offices[office].Municipal() && m.Covers(order.Office, office) {
			towns = append(towns, office)
		}
	}
	return clerk.ToEach(ctx, towns, timeout, func(ctx context.Context, office int) error { return client.Order(ctx, office, order) })
}

// AwaitAbove gives each office above the towns that have confirmed a withdrawal so long to have that in its log.
func AwaitAbove(ctx context.Context, m *federation.Manifest, ask api.Ask, towns []clerk.Delivery, timeout time.Duration) []clerk.Delivery {
	beneath := map[int][]string{}
	var confirmed []int
	for _, town := range towns {
		if town.Err == nil {
			confirmed = append(confirmed, town.Office)
		}
	}
	heard := statuses(ctx, m, ask, confirmed)
	for _, town := range confirmed {
		// A question that had closed keeps its count. Only the town knows of an extension or an overtime.
		withdrawn := slices.DeleteFunc(slices.Clone(m.Offices[town].Questions()), func(referendum int) bool {
			q := &m.Referenda[referendum]
			return !time.Now().Before(q.Closes) && !saysWithdrawn(heard[town], q.ID)
		})
		for _, office := range m.Ancestors(town) {
			if slices.ContainsFunc(withdrawn, m.Offices[office].Holds) {
				beneath[office] = append(beneath[office], m.Offices[town].ID)
			}
		}
	}
	return clerk.ToEach(ctx, slices.Sorted(maps.Keys(beneath)), timeout, func(ctx context.Context, office int) error {
		unheard := beneath[office]
		for answer := range fan.Again(ctx, len(m.Offices[office].Replicas), askAgain, func(ctx context.Context, replica int) (api.Status, error) {
			return ask(ctx, federation.ReplicaID{Office: office, Replica: replica})
		}) {
			for _, r := range answer.Value.Referenda {
				unheard = slices.DeleteFunc(unheard, func(id string) bool { return slices.Contains(r.WithdrawnAt, id) })
			}
			if len(unheard) == 0 {
				return nil
			}
		}
		return fmt.Errorf("it does not show the withdrawal of %s yet, so keep that town running", unheard[0])
	})
}
