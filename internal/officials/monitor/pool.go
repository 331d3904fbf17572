package monitor

import (
	"fmt"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/figure"
)

// Pools add up the lodgements of one referendum at some offices.
type Pools struct {
	Held       uint64 `json:"held"`
	Unmixed    uint64 `json:"unmixed"`
	Mixed      uint64 `json:"mixed"`
	BelowFloor uint64 `json:"offices_below_floor"` // those that hold any
}

func (p *Pools) add(said *api.ReferendumStatus) {
	if said == nil || said.Pool == nil {
		return
	}
	p.Held += uint64(max(said.Pool.Held, 0))
	p.Unmixed += uint64(max(said.Pool.Unmixed, 0))
	p.Mixed += uint64(max(said.Pool.Mixed, 0))
	if said.Pool.Held > 0 {
		p.BelowFloor++
	}
}

func (p Pools) String() string {
	if p == (Pools{}) {
		return "–"
	}
	return fmt.Sprintf("%s held, %s unmixed, %s mixed", figure.Count(p.Held), figure.Count(p.Unmixed), figure.Count(p.Mixed))
}

// judgePools names each pool that will miss its floor if voters go on coming as they have.
// It waits until half of the time has passed, since many come late.
func (o *Office) judgePools(m *federation.Manifest, now time.Time) (problems []string) {
	for _, referendum := range m.Offices[o.Index].Questions() {
		q, h := &m.Referenda[referendum], o.Hours[referendum]
		var pool Pools
		pool.add(o.Says(q.ID))
		passed := now.Sub(q.Opens).Seconds() / h.Closes.Sub(q.Opens).Seconds()
		behind := passed >= 0.5 && float64(pool.Held) < passed*float64(m.Mixing.Floor)
		if pool.Held == 0 || h.Closed || !behind {
			continue
		}
		o.Stranded += pool.Held
		o.advise(fillPool)
		problems = append(problems, fmt.Sprintf("its pool for %s may miss the floor: it holds %d of the %d ballots that it needs by %s",
			q.ID, pool.Held, m.Mixing.Floor, figure.Moment(h.Closes.Local())))
	}
	return problems
}
