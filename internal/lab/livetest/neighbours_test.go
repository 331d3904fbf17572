package livetest

import (
	"context"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/voter"
	"referendum/voter/native"
)

// Neighbours who are stopped in the middle of a run make the office ask for more than a batch.
func TestNeighboursMakeABatchAfterARunHasLostItsVoters(t *testing.T) {
	t.Cleanup(cores.Take())
	f := Start(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	vote := func(leaveAt voter.Stage) (results []voter.Result, last voter.Progress) {
		ctx, leave := context.WithTimeout(t.Context(), time.Minute)
		defer leave()
		config := must.Get(voter.NewConfig(f.Manifest, f.Resident()))
		config.Choices[0] = 1
		results, _ = voter.Vote(ctx, config, native.Transport{Manifest: f.Manifest}, new(voter.Memory), func(p voter.Progress) {
			if last = p; p.Stage == leaveAt {
				leave()
			}
		})
		return results, last
	}
	var deserters sync.WaitGroup
	for range Batch {
		deserters.Go(func() { vote(voter.Invited) })
	}
	deserters.Wait()
	f.KeepNeighbours()
	if results, last := vote(voter.Receipted); results[0].State != voter.Saved {
		t.Errorf("the voter got no further than %+v", last)
	}
}
