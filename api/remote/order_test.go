package remote

import (
	"crypto/ed25519"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
)

// byAddress stands in for the replicas of an office.
type byAddress map[string]slowReplica

func (b byAddress) RoundTrip(request *http.Request) (*http.Response, error) {
	return b[request.URL.Host].RoundTrip(request)
}

func TestOneReplicaThatIsSlowWithEachAnswerHardlyHoldsUpAReader(t *testing.T) {
	t.Parallel()
	const reads = 600
	m := federationtest.New(federationtest.Flat(40)).Manifest
	for _, seconds := range []int{5, 50, 500} { // the last is too slow to be heard out
		synctest.Test(t, func(t *testing.T) {
			office := byAddress{}
			for i, size := range []int{seconds, 1, 1} {
				r := m.Replica(federation.ReplicaID{Replica: i})
				office[r.Address] = slowReplica{ed25519.PublicKey(r.Key[:]), size, 1}
			}
			client, began := NewClient(m, ClientConfig{}), time.Now()
			client.http.RegisterProtocol("https", office)
			for range reads {
				err := client.Read(t.Context(), 0, func(r api.Reader) error {
					_, err := r.Get(api.RollName, seconds)
					return err
				})
				if err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(began); took > reads*time.Second*9/8 {
				t.Errorf("with one replica that takes %d s, %d reads of a second took %v", seconds, reads, took)
			}
		})
	}
}
