package correction

import (
	"context"
	"testing"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
)

type waitingOffices struct{ m *federation.Manifest }

func (o waitingOffices) Manifest() *federation.Manifest { return o.m }

func (waitingOffices) FinalOrders(context.Context, int) (*api.FinalOrders, error) {
	return nil, api.ErrNotReady
}

func TestAnOfficeThatWaitsForAKeeperIsNotLost(t *testing.T) {
	offices := waitingOffices{federationtest.New(federationtest.Flat(9, 9)).Manifest}
	for name, c := range map[string]struct {
		status  api.Status
		refused bool
	}{
		"with a log":    {api.Status{Applied: 7}, true},
		"rebuilt":       {api.Status{}, true},
		"never started": {api.Status{Unstarted: []string{"M0"}}, false},
	} {
		ask := func(context.Context, federation.ReplicaID) (api.Status, error) { return c.status, nil }
		if err := CheckLost(t.Context(), offices, ask, []int{0}); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
