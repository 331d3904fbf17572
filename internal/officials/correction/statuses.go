package correction

import (
	"context"
	"sync"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/fan"
	"referendum/internal/majority"
	"referendum/internal/officials/clerk"
)

// statuses returns, by office, those of the replicas that answer in time.
func statuses(ctx context.Context, m *federation.Manifest, ask api.Ask, offices []int) map[int][]api.Status {
	var mu sync.Mutex
	heard := map[int][]api.Status{}
	clerk.ToEach(ctx, offices, lostWait, func(ctx context.Context, office int) error {
		for a := range fan.Once(ctx, len(m.Offices[office].Replicas), majority.Ask[api.Status](ask).At(office)) {
			if a.Err == nil {
				mu.Lock()
				heard[office] = append(heard[office], a.Value)
				mu.Unlock()
			}
		}
		return nil
	})
	return heard
}
