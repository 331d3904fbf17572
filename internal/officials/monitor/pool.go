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
	p.Unmixed += uint64(max(said.Pool.Unmixed, 0))
	p.Mixed += uint64(max(said.Pool.Mixed, 0))
	if said.Pool.Held > 0 && !said.Withdrawn && !said.PaperWithdrawn { // no held ballot of a withdrawn vote will count
		p.Held += uint64(said.Pool.Held)
		p.BelowFloor++
	}
}

func (p Pools) String() string {
	if p == (Pools{}) {
		return "–"
	}
	return fmt.Sprintf("%s held, %s unmixed, %s mixed", figure.Count(p.Held), figure.Count(p.Unmixed), figure.Count(p.Mixed))
}

// Once the first of these shares of the voting time has passed, the monitor warns of a pool that fills too slowly. It
// waits so long since many come late. After the second it warns of any pool below its floor, so that officials can still act.
const firstWarning, lastWarning = 0.5, 0.9

// judgePools names each pool that may miss its floor, and each that has missed it while its voters can still vote on paper.
func (o *Office) judgePools(m *federation.Manifest, now time.Time) (problems []string) {
	for _, referendum := range m.Offices[o.Index].Questions() {
		q, h := &m.Referenda[referendum], o.Hours[referendum]
		var pool Pools
		pool.add(o.Says(q.ID))
		passed := now.Sub(q.Opens).Seconds() / h.Closes.Sub(q.Opens).Seconds()
		behind := passed >= lastWarning || passed >= firstWarning && float64(pool.Held) < passed*float64(m.Mixing.Floor)
		longer := ""
		if m.Version >= federation.LineageVersion && !q.PaperCloses.IsZero() { // or else that order is refused
			longer = extendPaper
		}
		switch {
		case pool.Held == 0:
		case !h.Closed && behind:
			o.Stranded += pool.Held
			o.advise(fillPool + longer)
			problems = append(problems, fmt.Sprintf("its pool for %s may miss the floor: it holds %d of the %d ballots that it needs by %s",
				q.ID, pool.Held, m.Mixing.Floor, moment(m, h.Closes)))
		case h.Closed && now.Before(h.PaperCloses):
			o.Stranded += pool.Held
			o.advise(callToPaper + longer)
			problems = append(problems, fmt.Sprintf("its pool for %s has missed the floor: %s will be dropped unless their voters vote on paper by %s",
				q.ID, figure.CountOf(pool.Held, "held ballot"), moment(m, h.PaperCloses)))
		}
	}
	return problems
}
