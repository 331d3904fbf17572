package remote

import (
	"sync"
	"testing"
	"testing/synctest"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/timing"
)

func TestDownloadsThatShareTheThinnestLineAllEnd(t *testing.T) {
	t.Parallel()
	const downloads, size = 8, 1 << 20
	m := federationtest.New(federationtest.Flat(40)).Manifest
	key := m.Replica(federation.ReplicaID{}).Key
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(m, ClientConfig{})
		client.http.RegisterProtocol("https", slowReplica{key[:], size, timing.ThinnestLine / downloads})
		var readers sync.WaitGroup
		for range downloads {
			readers.Go(func() {
				if _, err := client.exchange(t.Context(), request{name: api.RollName, limit: size}); err != nil {
					t.Error(err)
				}
			})
		}
		readers.Wait()
	})
}
