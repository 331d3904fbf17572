package host

import (
	"slices"
	"time"

	"referendum/internal/timing"
)

// MaxFarewells is the most connections that [Farewells] holds.
const MaxFarewells = 32

// Farewells chooses the connections that a process keeps half closed for [Host.RingBack].
// They are those of its last few voters who had a receipt and said goodbye. The zero value is empty.
type Farewells[C any] struct {
	kept      []farewell[C] // oldest first
	paidUntil time.Duration // when the gaps of all that it has ever kept are over
}

type farewell[C any] struct {
	conn C
	at   time.Duration
}

// Wants reports whether the connection of a voter who leaves now should be kept.
// To keep one costs a packet, so it keeps one for each timing.FarewellGap on average, and up to MaxFarewells at once.
func (f *Farewells[C]) Wants(now time.Duration) bool {
	return f.paidUntil-now < MaxFarewells*timing.FarewellGap
}

// Keep adds a connection.
func (f *Farewells[C]) Keep(conn C, now time.Duration) {
	f.kept = append(f.kept, farewell[C]{conn, now})
	f.paidUntil = max(f.paidUntil, now) + timing.FarewellGap
}

// Shed removes and returns the connections that are too old, or too many.
func (f *Farewells[C]) Shed(now time.Duration) (shed []C) {
	for len(f.kept) > MaxFarewells || len(f.kept) > 0 && now-f.kept[0].at >= timing.MostFarewell {
		shed, f.kept = append(shed, f.kept[0].conn), slices.Delete(f.kept, 0, 1)
	}
	return shed
}

// Take removes and returns all connections.
func (f *Farewells[C]) Take() (all []C) {
	for _, kept := range f.kept {
		all = append(all, kept.conn)
	}
	f.kept = nil
	return all
}
