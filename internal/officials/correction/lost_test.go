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
	for applied, refused := range map[uint64]bool{0: false, 7: true} {
		ask := func(context.Context, federation.ReplicaID) (api.Status, error) {
			return api.Status{Applied: applied}, nil
		}
		if err := CheckLost(t.Context(), offices, ask, []int{0}); (err != nil) != refused {
			t.Errorf("with %d entries: %v", applied, err)
		}
	}
}
