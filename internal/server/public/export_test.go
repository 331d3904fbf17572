package public

import (
	"strings"

	"referendum/api"
	"referendum/record"
)

// GetTiles returns a Reader's Get for the tiles of one log.
func GetTiles(log *record.SealedLog) func(name string, limit int) ([]byte, error) {
	return func(name string, _ int) ([]byte, error) {
		t, _ := api.ParseTileName(strings.TrimPrefix(name, "referenda/federal/"))
		if body, err := log.Tile(t); err == nil {
			return body, nil
		}
		return nil, api.ErrNotFound
	}
}

// FillGate takes every place at the gate, as a flood of bulk requests does, and
// returns what gives them back.
func (h *Handler) FillGate() (release func()) { return h.gate.fill() }

// FillQueue does the same with the places of those who wait at the gate.
func (h *Handler) FillQueue() (release func()) { return h.bulk.fill() }

func (q quota) fill() (release func()) {
	for range cap(q) {
		q <- struct{}{}
	}
	return func() {
		for range cap(q) {
			q.leave()
		}
	}
}
