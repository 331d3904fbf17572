package crowd

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"referendum/internal/base/pause"
	"referendum/voter"
	"referendum/voter/native"
)

// cacheLife is how long the cache between the waiting room and a process's voters keeps the file.
const cacheLife = time.Second

// A cache stands for a CDN's. A voter's look at it costs a round trip, and no connection.
type cache struct{ file atomic.Pointer[[]byte] }

func (c *cache) follow(ctx context.Context, address string) {
	fetch := native.RoomAt(&http.Client{Timeout: time.Second}, address)
	for pause.For(ctx, cacheLife) == nil {
		file, _ := fetch(ctx) // a billboard that is down has no sheets
		c.file.Store(&file)
	}
}

// roomOf returns a visit's view of the waiting room, if its office has one. A page has looked while it
// loaded, and goes on while its voter chooses. The command starts only when she casts.
func (v *visit) roomOf(ctx context.Context) *voter.Room {
	if v.manifest.Offices[v.record.Office].WaitingRoom == "" {
		return nil
	}
	var loaded atomic.Bool
	room := &voter.Room{Fetch: func(ctx context.Context) ([]byte, error) {
		var file []byte
		if kept := v.cache.file.Load(); kept != nil {
			file = *kept
		}
		if !loaded.Swap(true) && v.Browser {
			return file, nil
		}
		return file, pause.For(ctx, v.RoundTrip)
	}}
	if v.Browser {
		room.Look(ctx)
		go func() {
			for wait := rand.N(voter.CastLook); pause.For(ctx, wait) == nil && v.clock.Now() < v.record.Arrival; wait = voter.CastLook {
				room.Look(ctx)
			}
		}()
	}
	return room
}
