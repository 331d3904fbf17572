//go:build js && wasm

package main

import (
	"context"
	"time"

	"referendum/voter"
)

// watchRoom begins to follow the waiting room at an address, if there is one. It looks until the first
// vote is cast, and then whenever another voter is in the booth. A vote that is under way looks by itself.
func (c *client) watchRoom(address string) {
	if c.room != nil || address == "" {
		return
	}
	c.room = &voter.Room{Fetch: func(ctx context.Context) ([]byte, error) {
		_, file, err := fetch(ctx, address, "default") // a page that reports an error has no sheets
		return file, err
	}}
	go func() {
		for looked := (time.Time{}); ; time.Sleep(voter.CastLook) {
			if (c.booth != nil || !c.used) && (time.Since(looked) >= voter.RoomLook || c.booth != nil && len(c.booth.ticked) > 0) {
				looked = time.Now()
				c.room.Look(context.Background())
			}
		}
	}()
}
