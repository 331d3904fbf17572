package public

import (
	"context"
	"runtime"
	"time"
)

// The handler's limits. docs/api.md lists them too.
const (
	// Of the room for requests, those that wait for a seal may take a half, bulk a quarter
	// and downloads an eighth. So the rest is always there for orders and quick answers.
	usualRoom = 4096
	// maxDownloads is the most downloads of the roll at once. More would only share the same network.
	maxDownloads = 64
	// maxBulk is the most bulk requests that are waiting or being answered.
	maxBulk = 1024
	// bulkWait is the longest that a bulk request waits at the gate.
	bulkWait = 2 * time.Second
	// maxUnsent is the most bytes of bulk answers held for slow readers.
	maxUnsent = 64 << 20
	// chainFreshFor is how long a replica goes by the last word of the offices
	// above, while some of them have no seal.
	chainFreshFor = 500 * time.Millisecond
	// chainWait is the longest that a request waits for their next word.
	chainWait = 2 * time.Second
	// sealsRemembered spares a replica checking the signatures in their slots each time.
	sealsRemembered = 1 << 12
	// transferTime is what a client gets for transferStep bytes. The kernel takes more only
	// once a third of its buffer has left, and the client may have other transfers on a thin line.
	transferTime = time.Minute
	transferStep = 16 << 10
)

// A quota admits a fixed number of holders.
type quota chan struct{}

func newQuota(holders int) quota { return make(quota, max(1, holders)) }

// take enters if there is room now.
func (q quota) take() bool {
	select {
	case q <- struct{}{}:
		return true
	default:
		return false
	}
}

// await enters if there is room within d. Waiters enter in order of arrival.
func (q quota) await(ctx context.Context, d time.Duration) bool {
	if q.take() {
		return true
	}
	select {
	case q <- struct{}{}:
		return true
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false
}

func (q quota) leave() { <-q }

// newGate returns the quota of bulk requests that may compute at once. It
// leaves a core to the office if there is more than one. On a single core it
// keeps the scheduler's queue short, so that the office's own work waits behind
// one bulk request and not behind a thousand.
func newGate() quota { return newQuota(runtime.NumCPU() - 1) }
