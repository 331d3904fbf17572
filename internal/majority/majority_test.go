package majority_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/majority"
)

var threeReplicas = &federation.Manifest{Offices: []federation.Office{{ID: "A", Replicas: make([]federation.Replica, 3)}}}

// answering has each replica give a number or an error, a second after the one before.
func answering(answers ...any) majority.Ask[int] {
	return func(ctx context.Context, id federation.ReplicaID) (int, error) {
		select {
		case <-time.After(time.Duration(id.Replica) * time.Second):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		err, _ := answers[id.Replica].(error)
		value, _ := answers[id.Replica].(int)
		return value, err
	}
}

func TestEachReadGivesAValueOrAbsentOrUnknown(t *testing.T) {
	const absent, unknown = -1, -2
	outcome := func(value int, err error) int {
		if errors.Is(err, api.ErrNotFound) || errors.Is(err, api.ErrNotSealed) {
			return absent
		} else if err != nil {
			return unknown
		}
		return value
	}
	silent, none, forged := api.ErrUnreachable, api.ErrNotFound, errors.New("forged")
	for name, c := range map[string]struct {
		ask                 majority.Ask[int]
		any, agreed, newest int
	}{
		"all alike":              {answering(1, 1, 1), 1, 1, 1},
		"the quickest is stale":  {answering(1, 2, 2), 1, 2, 2},
		"two differ":             {answering(2, silent, 1), 2, unknown, 2},
		"one answers":            {answering(silent, silent, 1), 1, unknown, unknown},
		"nobody answers":         {answering(silent, silent, silent), unknown, unknown, unknown},
		"one says no":            {answering(none, silent, api.ErrBusy), unknown, unknown, unknown},
		"a majority say no":      {answering(none, silent, none), absent, absent, absent},
		"a quick liar":           {answering(forged, api.ErrNotSealed, api.ErrNotSealed), absent, absent, absent},
		"a liar is no second no": {answering(none, forged, silent), unknown, unknown, unknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			poll, newest := majority.Once(t.Context(), threeReplicas, 0, c.ask), 0
			same, errAgreed := poll.Agreed(func(a, b int) bool { return a == b })
			errNewest := poll.Newest(func(_, shown int) { newest = max(newest, shown) })
			got := []int{outcome(poll.Any()), outcome(append(same, 0)[0], errAgreed), outcome(newest, errNewest)}
			if want := []int{c.any, c.agreed, c.newest}; !slices.Equal(got, want) {
				t.Errorf("%s: any, agreed and newest are %v, want %v", name, got, want)
			}
		})
	}
}

func TestAReplicaThatIsAskedAgainCountsOnce(t *testing.T) {
	for _, answer := range []any{1, api.ErrNotFound} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			ask := answering(answer, api.ErrUnreachable, api.ErrUnreachable)
			if _, err := majority.Await(ctx, threeReplicas, 0, time.Second, ask, func(a, b int) bool { return a == b }); !errors.Is(err, api.ErrUnreachable) {
				t.Errorf("one replica keeps saying %v, and the read gives %v", answer, err)
			}
		})
	}
}
