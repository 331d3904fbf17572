package voter_test

import (
	"context"
	"testing"
	"testing/synctest"

	"referendum/voter"
)

func TestADryRunGoesTheWholeWayAndIsGoodForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := configOf(0)
		var results []voter.Result
		vote := func(ctx context.Context, config voter.Config, foyer *voter.Foyer) {
			results, _ = foyer.Vote(ctx, config, new(voter.Memory), nil)
		}
		if work := voter.DryRun(config, func() bool { return false }, vote); work != 0 || results != nil {
			t.Errorf("one that was ended gave %v and %+v", work, results)
		}
		if work := voter.DryRun(config, func() bool { return true }, vote); work == 0 || len(results) != 1 || results[0].State != voter.Saved {
			t.Fatalf("got %+v", results)
		}
		if results[0].Receipt.Check(config.Manifest, nil) == nil {
			t.Error("its receipt is good under the real manifest")
		}
	})
}
