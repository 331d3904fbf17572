package correction

import (
	"context"
	"sync"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/officials/clerk"
)

// statuses returns, by office, those of the replicas that answer in time.
func statuses(ctx context.Context, m *federation.Manifest, ask api.Ask, offices []int) map[int][]api.Status {
	var mu sync.Mutex
	heard := map[int][]api.Status{}
	clerk.ToEach(ctx, offices, lostWait, func(ctx context.Context, office int) error {
		var replicas sync.WaitGroup
		for replica := range m.Offices[office].Replicas {
			replicas.Go(func() {
				if status, err := ask(ctx, federation.ReplicaID{Office: office, Replica: replica}); err == nil {
					mu.Lock()
					defer mu.Unlock()
					heard[office] = append(heard[office], status)
				}
			})
		}
		replicas.Wait()
		return nil
	})
	return heard
}
