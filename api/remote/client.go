// Package remote reads the public API of a running federation over the network.
// It is apart from package api so that api needs no HTTP.
package remote

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/majority"
	"referendum/internal/transport"
	"referendum/sig"
)

const (
	// retryPause is the wait between two rounds of an office's replicas.
	retryPause = 200 * time.Millisecond
	// shunFor is how long a replica that failed is asked only after its peers.
	shunFor = 10 * time.Second
	// An answer is slow if it takes slowAnswer, and a second more for each quickRate bytes. Its replica is then asked
	// after quicker ones for passOver times as long as it took. So one that stalls on purpose gains little.
	slowAnswer, quickRate, passOver = 2 * time.Second, 1 << 20, 50

	maxIdleConns = 1024
)

// A ClientConfig holds the choices of a Client. The zero value works.
type ClientConfig struct {
	// Dial makes TCP connections. It may be nil.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Official lets the client pass the gate of an overloaded replica, for orders, checks and
	// monitoring. It is not for voters or auditors, who are many.
	Official bool
	// Patience is how long to keep trying an office whose replicas are all
	// unreachable, busy or not ready. Zero means that each is asked once.
	Patience time.Duration
	// Memo shares signature checks with others in the process. It may be nil.
	Memo *sig.Memo
	// Rejected, if set, is told of each answer that failed its checks, even
	// if another replica then gave a good one. Calls may overlap.
	Rejected func(from federation.ReplicaID, err error)
}

// A Client reads what the offices of a federation publish. It talks only to
// holders of the manifest's keys, checks all that it returns, and moves on to
// an office's next replica when one fails. Its manifest learns the amendments
// of each replica that answers. It is safe for concurrent use.
type Client struct {
	manifest *federation.Manifest
	config   ClientConfig
	http     *http.Transport
	line     line

	turn    atomic.Uint32                          // spreads requests over an office's replicas
	shunned [][federation.MaxReplicas]atomic.Int64 // by office and replica: until when, in Unix nanoseconds
	slow    [][federation.MaxReplicas]atomic.Int64 // the same
	learned sync.Map                               // by server: the last api.AmendmentsHeader on which its amendments were fetched
}

// NewClient returns a Client of the manifest's offices.
func NewClient(m *federation.Manifest, config ClientConfig) *Client {
	c := &Client{manifest: m, config: config, shunned: make([][federation.MaxReplicas]atomic.Int64, len(m.Offices))}
	c.slow = make([][federation.MaxReplicas]atomic.Int64, len(m.Offices))
	if c.http = transport.HTTP(m, config.Dial); config.Official {
		c.http = transport.OfficialHTTP(m, config.Dial)
	}
	c.http.MaxIdleConns, c.http.MaxIdleConnsPerHost = maxIdleConns, maxIdleConns
	c.turn.Store(rand.Uint32())
	return c
}

// Manifest returns the manifest that the client checks against.
func (c *Client) Manifest() *federation.Manifest { return c.manifest }

// Close drops the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Read calls read with a Reader of one of the office's replicas after another,
// until it succeeds. Otherwise it returns the most telling of their errors,
// which is "not found" or "not sealed" only if a majority answered.
func (c *Client) Read(ctx context.Context, office int, read func(api.Reader) error) error {
	return c.try(ctx, office, func(id federation.ReplicaID) error { return read(c.reader(ctx, id, 0)) })
}

// ReadEach calls read with a Reader of each of the office's replicas, side by side, for what one may hold and another
// lack. It returns their errors. It waits for a replica that is busy, and not for one that has just failed.
func (c *Client) ReadEach(ctx context.Context, office int, read func(api.Reader) error) []error {
	errs := make([]error, len(c.manifest.Offices[office].Replicas))
	var readers sync.WaitGroup
	for replica := range errs {
		id := federation.ReplicaID{Office: office, Replica: replica}
		if errs[replica] = api.ErrUnreachable; c.shunned[office][replica].Load() > time.Now().UnixNano() {
			continue
		}
		readers.Go(func() {
			errs[replica] = c.persist(ctx, func() (again bool, err error) {
				err = read(c.reader(ctx, id, 0))
				return errors.Is(err, api.ErrBusy), err
			})
			if errs[replica] != nil && ctx.Err() == nil {
				c.noteFailure(id, errs[replica])
			}
		})
	}
	readers.Wait()
	return errs
}

// reader returns a Reader of one replica, which may take up to wait to have
// what is asked for.
func (c *Client) reader(ctx context.Context, id federation.ReplicaID, wait time.Duration) api.Reader {
	return api.Reader{Manifest: c.manifest, Office: id.Office, Replica: id.Replica, Memo: c.config.Memo, Get: func(name string, limit int) ([]byte, error) {
		return c.exchange(ctx, request{to: id, name: name, wait: wait, limit: limit})
	}}
}

// poll reads from all replicas of an office, side by side and once each.
func poll[T any](ctx context.Context, c *Client, office int, read func(api.Reader) (T, error)) majority.Poll[T] {
	return majority.Once(ctx, c.manifest, office, func(ctx context.Context, id federation.ReplicaID) (T, error) { return read(c.reader(ctx, id, 0)) })
}

// agreed keeps asking an office's replicas until a majority answer alike, and returns that answer.
func agreed[T any](ctx context.Context, c *Client, office int, ask majority.Ask[T], alike func(a, b T) bool) (none T, _ error) {
	same, err := majority.Await(ctx, c.manifest, office, retryPause, ask, alike)
	if err != nil {
		return none, err
	}
	return same[0], nil
}

type impatient struct{}

// WithoutPatience returns a context under which a Client asks each replica once.
func WithoutPatience(ctx context.Context) context.Context {
	return context.WithValue(ctx, impatient{}, true)
}

func (c *Client) try(ctx context.Context, office int, attempt func(federation.ReplicaID) error) error {
	return c.persist(ctx, func() (bool, error) { return c.round(ctx, office, attempt) })
}

// persist repeats a round for as long as it and the client's patience say.
func (c *Client) persist(ctx context.Context, round func() (again bool, _ error)) error {
	deadline := time.Now().Add(c.config.Patience)
	for {
		again, worst := round()
		if !again || ctx.Value(impatient{}) != nil || time.Now().After(deadline) {
			return worst
		}
		if err := pause.For(ctx, retryPause); err != nil {
			return err
		}
	}
}

// round asks each replica at most once. Another round is worth it only if fewer
// than a majority gave a definite answer.
func (c *Client) round(ctx context.Context, office int, attempt func(federation.ReplicaID) error) (again bool, _ error) {
	failures := api.NewFailures(c.manifest, office)
	for _, id := range c.order(office) {
		err := attempt(id)
		if err == nil {
			return false, nil
		}
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
		c.noteFailure(id, err)
		failures.Add(id.Replica, err)
	}
	return !failures.Lasting(), failures.Err()
}

func (c *Client) noteFailure(id federation.ReplicaID, err error) {
	wrong := !api.Absent(err)
	if wrong && c.config.Rejected != nil {
		c.config.Rejected(id, err)
	}
	if wrong || errors.Is(err, api.ErrUnreachable) || errors.Is(err, api.ErrNotReady) {
		c.shunned[id.Office][id.Replica].Store(time.Now().Add(shunFor).UnixNano())
	}
}

func (c *Client) noteTime(id federation.ReplicaID, took time.Duration, size int) {
	if took >= slowAnswer+time.Duration(size/quickRate)*time.Second && !c.manifest.IsDoor(id) {
		c.slow[id.Office][id.Replica].Store(time.Now().Add(passOver * took).UnixNano())
	}
}

// order lists an office's replicas from a different one each time. Those that
// were slow lately come after the others, and those that failed at the end.
func (c *Client) order(office int) []federation.ReplicaID {
	n := len(c.manifest.Offices[office].Replicas)
	first, now := int(c.turn.Add(1)%uint32(n)), time.Now().UnixNano()
	var sound, shunned []federation.ReplicaID
	for i := range n {
		id := federation.ReplicaID{Office: office, Replica: (first + i) % n}
		if c.shunned[office][id.Replica].Load() > now {
			shunned = append(shunned, id)
		} else {
			sound = append(sound, id)
		}
	}
	slowUntil := func(id federation.ReplicaID) int64 { return max(c.slow[office][id.Replica].Load(), now) }
	slices.SortStableFunc(sound, func(a, b federation.ReplicaID) int { return cmp.Compare(slowUntil(a), slowUntil(b)) })
	return slices.Concat(sound, shunned)
}
