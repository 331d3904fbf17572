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
	kept      []Farewell[C] // oldest first
	paidUntil time.Duration // when the gaps of all that it has ever kept are over
	sources   []string      // the addresses of the last that it has kept, however long ago, oldest first
}

// A Farewell is one such connection.
type Farewell[C any] struct {
	Conn   C
	source string
	at     time.Duration
	shared bool // when it was taken
}

// Wants reports whether the connection of a voter who leaves now should be kept.
// To keep one costs a packet, so it keeps one for each timing.FarewellGap on average, and up to MaxFarewells at once.
func (f *Farewells[C]) Wants(now time.Duration) bool {
	return f.paidUntil-now < MaxFarewells*timing.FarewellGap
}

// Keep adds a connection that came from some address.
func (f *Farewells[C]) Keep(conn C, source string, now time.Duration) {
	f.kept = append(f.kept, Farewell[C]{Conn: conn, source: source, at: now})
	f.sources = append(f.sources[max(len(f.sources)+1-MaxFarewells, 0):], source)
	f.paidUntil = max(f.paidUntil, now) + timing.FarewellGap
}

// IsShared reports whether two of the last voters who have finished had an address, as they do behind a proxy or a carrier's NAT.
func (f *Farewells[C]) IsShared(source string) bool {
	first := slices.Index(f.sources, source)
	return first >= 0 && slices.Contains(f.sources[first+1:], source)
}

// Shed removes and returns the connections that are too old, or too many.
func (f *Farewells[C]) Shed(now time.Duration) (shed []Farewell[C]) {
	for len(f.kept) > MaxFarewells || len(f.kept) > 0 && now-f.kept[0].at >= timing.MostFarewell {
		shed, f.kept = append(shed, f.kept[0]), slices.Delete(f.kept, 0, 1)
	}
	return shed
}

// Take removes and returns all connections.
func (f *Farewells[C]) Take() (all []Farewell[C]) {
	all, f.kept = f.kept, nil
	for i := range all {
		all[i].shared = f.IsShared(all[i].source)
	}
	return all
}

// A Ring counts the devices that have been rung back.
type Ring struct {
	Silent   int // those that have acknowledged nothing, whatever their address
	Answered int // of the others, those for which no proxy can have answered
}

// CountAnswer notes in a ring that this connection's packet has been acknowledged.
func (f Farewell[C]) CountAnswer(r *Ring) {
	if r.Silent--; !f.shared {
		r.Answered++
	}
}
