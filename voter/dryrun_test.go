package voter_test

import (
	"testing"
	"testing/synctest"

	"referendum/voter"
)

func TestADryRunGoesTheWholeWayAndIsGoodForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := configOf(0)
		results, _ := voter.DryRun(t.Context(), config, func(voter.Progress) {}, func() {})
		if len(results) != 1 || results[0].State != voter.Saved {
			t.Fatalf("got %+v", results)
		}
		if results[0].Receipt.Check(config.Manifest, nil) == nil {
			t.Error("its receipt is good under the real manifest")
		}
	})
}
