package voter

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
)

// A deadWeb answers nothing.
type deadWeb struct{}

func (deadWeb) Fetch(ctx context.Context, _ federation.ReplicaID, _ string) (int, []byte, error) {
	<-ctx.Done()
	return 0, nil, ctx.Err()
}

func TestASearchForAFailureWaitsForAllSilentReplicasAtOnce(t *testing.T) {
	m := federationtest.New(federationtest.Flat(30, 30)).Manifest
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		failed := findFailure(t.Context(), onWeb{manifest: m, web: deadWeb{}, silent: new(sync.Map)}, 0, 0)
		if took := time.Since(began); failed != nil || took > fetchSilence+scoutAfter {
			t.Errorf("it has found %v in %v", failed, took)
		}
	})
}
