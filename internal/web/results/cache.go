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
	// fetchTimeout outlasts one silent replica, which leaves a majority to ask.
	fetchTimeout = 8 * time.Second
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
}

func (c *cell[T]) stale() bool {
	select {
	case <-c.done:
		return !c.final && time.Since(c.at) > freshFor
	default:
		return false
	}
}

// start begins to fetch what is not at hand. The fetch is shared, so it does
// not end with the request that began it.
func (c *cache[T]) start(k key) *cell[T] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if known := c.cells[k]; known != nil && !known.stale() {
		return known
	}
	if c.cells == nil {
		c.cells = make(map[key]*cell[T])
	}
	next := &cell[T]{done: make(chan struct{})}
	c.cells[k] = next
	go func() {
		defer close(next.done)
		ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
		defer cancel()
		next.value, next.final, next.err = c.fetch(ctx, k)
		next.at = time.Now()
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
