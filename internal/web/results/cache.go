package results

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// freshFor is how long an answer that may still change is reused. However
	// many people read the pages, an office is asked no more often than this.
	freshFor = time.Second
	// fetchTimeout is how long an office has to answer.
	fetchTimeout = 4 * time.Second
	// logTimeout is how long it has to give all the orders in its log, for as long as data keeps coming.
	logTimeout = 30 * time.Minute
	// watchFor is how long after its last reader a silent office goes on being asked.
	watchFor = time.Minute
)

type key struct{ referendum, office int }

// A cache remembers what offices answered: for good once that is final, and
// otherwise for freshFor. The manifest bounds the number of its keys.
//
// No reader after the first waits for an office that took all of fetchTimeout. It is
// asked without a break instead, so that its silence is never old news.
type cache[T any] struct {
	fetch func(ctx context.Context, k key, last T) (value T, final bool, err error)
	limit time.Duration // of a fetch, if not fetchTimeout

	flights singleflight.Group
	mu      sync.Mutex
	cells   map[key]cell[T]
}

type cell[T any] struct {
	value          T
	err            error
	final, watched bool
	at, wanted     time.Time
}

// A promise waits for what a cache was asked for.
type promise[T any] func(context.Context) (T, error)

// start begins to fetch what is not at hand. The fetch is shared, so it does
// not end with the request that began it.
func (c *cache[T]) start(k key) promise[T] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cells == nil {
		c.cells = make(map[key]cell[T])
	}
	known := c.cells[k]
	known.wanted = time.Now()
	if c.cells[k] = known; known.final || known.watched || time.Since(known.at) <= freshFor {
		return func(context.Context) (T, error) { return known.value, known.err }
	}
	flight := c.flights.DoChan(fmt.Sprint(k), func() (any, error) { return c.renew(k, known.value), nil })
	return func(ctx context.Context) (none T, _ error) {
		select {
		case landed := <-flight:
			fresh := landed.Val.(cell[T])
			return fresh.value, fresh.err
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}

func (c *cache[T]) get(ctx context.Context, k key) (T, error) { return c.start(k)(ctx) }

// last returns what was last fetched, however old it is.
func (c *cache[T]) last(k key) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cells[k].value
}

func (c *cache[T]) renew(k key, last T) (fresh cell[T]) {
	start := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(c.limit, fetchTimeout))
	defer cancel()
	fresh.value, fresh.final, fresh.err = c.fetch(ctx, k, last)
	c.mu.Lock()
	defer c.mu.Unlock()
	fresh.at, fresh.wanted = time.Now(), c.cells[k].wanted
	fresh.watched = time.Since(start) >= fetchTimeout && !fresh.final && time.Since(fresh.wanted) < watchFor
	if c.cells[k] = fresh; fresh.watched {
		go c.renew(k, fresh.value)
	}
	return fresh
}
