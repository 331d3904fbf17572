package ballotbox

import (
	"slices"
	"sync/atomic"

	"referendum/federation"
	"referendum/sig"
)

// genuineRequests remembers those of the last close, since lanes that close together list the same voters.
// It only saves time. It is safe for concurrent use, and the zero value remembers none.
type genuineRequests struct {
	last atomic.Value // a map[federation.Request]bool, which never changes
}

// keep deletes the requests that their credentials have not signed.
func (g *genuineRequests) keep(m *federation.Manifest, office int, requests []federation.Request) []federation.Request {
	known, _ := g.last.Load().(map[federation.Request]bool)
	genuine := make(map[federation.Request]bool, len(requests))
	var unknown []federation.Request
	var batch sig.Batch
	for _, q := range requests {
		if genuine[q] = true; !known[q] {
			unknown = append(unknown, q)
			batch.Add(q.Credential, q.Digest(m, office), q.Signature)
		}
	}
	for _, forged := range batch.Verify() {
		delete(genuine, unknown[forged])
	}
	g.last.Store(genuine)
	return slices.DeleteFunc(requests, func(q federation.Request) bool { return !genuine[q] })
}
