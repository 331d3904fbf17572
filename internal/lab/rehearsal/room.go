package rehearsal

import (
	"context"
	"net/http"
	"time"

	"referendum/internal/room"
)

// hostRoom serves the waiting room until ctx ends, but for the time in which the scenario has it down.
func (r *run) hostRoom(ctx context.Context) {
	if r.Scenario.Room == nil || r.Machine != 0 {
		return
	}
	serve := func(until float64) {
		billboard := &room.Billboard{Manifest: r.Manifest}
		handler := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost || !r.Scenario.Room.Lies {
				billboard.ServeHTTP(w, request)
			}
		})
		server := &http.Server{Addr: r.Plan.RoomAddress(), Handler: handler, ReadHeaderTimeout: time.Second}
		go func() { _ = server.ListenAndServe() }() // voters do without it
		r.Clock.Await(ctx.Done(), until)
		_ = server.Close()
	}
	if down := r.Scenario.Room.Down; len(down) == 2 {
		serve(down[0])
		r.Clock.Await(ctx.Done(), down[1])
	}
	serve(r.deadline())
}
