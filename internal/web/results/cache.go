package results

import (
	"context"
	"sync"
	"time"
)

const (
	// freshFor is how long an answer that may still change is reused. However
	// many people read the pages, an office is asked no more often than this.
	freshFor = time.Second
	// fetchTimeout is how long an office has to answer.
	fetchTimeout = 4 * time.Second
	// silentFor is how long an office that took all of fetchTimeout is believed
	// to be silent still. It is asked again meanwhile, but no reader waits for it.
	silentFor = time.Minute
)

type key struct{ referendum, office int }

// A cache remembers what offices answered: for good once that is final, and
// otherwise for freshFor. The manifest bounds the number of its keys.
type cache[T any] struct {
	fetch func(context.Context, key) (value T, final bool, err error)

	mu    sync.Mutex
	cells map[key]*cell[T]
}

type cell[T any] struct {
	done  chan struct{} // closed when the rest is set
	value T
	err   error
	final bool
	at    time.Time

	silent  bool     // the fetch ran out of time
	standIn *cell[T] // the silent cell that this one follows, if any
}

func (c *cell[T]) fetched() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// start begins to fetch what is not at hand. The fetch is shared, so it does
// not end with the request that began it.
func (c *cache[T]) start(k key) *cell[T] {
	c.mu.Lock()
	defer c.mu.Unlock()
	known := c.cells[k]
	if known == nil || known.fetched() && !known.final && time.Since(known.at) > freshFor {
		known = c.renew(k, known)
	}
	if known.standIn != nil && !known.fetched() {
		return known.standIn
	}
	return known
}

func (c *cache[T]) renew(k key, last *cell[T]) *cell[T] {
	next := &cell[T]{done: make(chan struct{})}
	if last != nil && last.silent && time.Since(last.at) < silentFor {
		next.standIn, last.standIn = last, nil
	}
	if c.cells == nil {
		c.cells = make(map[key]*cell[T])
	}
	c.cells[k] = next
	go func() {
		defer close(next.done)
		ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
		defer cancel()
		next.value, next.final, next.err = c.fetch(ctx, k)
		next.at, next.silent = time.Now(), ctx.Err() != nil
	}()
	return next
}

func (c *cell[T]) wait(ctx context.Context) (value T, err error) {
	select {
	case <-c.done:
		return c.value, c.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
