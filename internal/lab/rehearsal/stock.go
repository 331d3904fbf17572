package rehearsal

import (
	"time"

	"referendum/internal/lab/rehearsal/history"
)

// This file sees to it that voting opens only once the simulated voters have made their ballots. Each real phone has a
// processor for that. Here those who lack them would take the cores from all others, and the vote would measure only the machine.

const (
	// enoughStock is the share of the voters who must have them.
	enoughStock = 0.95
	// A machine that needs longer than longestStock, or more than mostSetUps, goes on as it is.
	longestStock = 6 * time.Minute
	mostSetUps   = 3
)

// A stockPlan is the time that one set-up allows for that. The zero value leaves it to a guess.
type stockPlan struct {
	time    time.Duration
	earlier int // set-ups
}

// A shortStockError ends a set-up before its first voter, and has the plan for the next.
type shortStockError struct{ stockPlan }

func (shortStockError) Error() string {
	return "the simulated voters had too little time for their ballots"
}

// fellShort takes a process's word that only a share of its voters have their ballots.
// The manifest has fixed the opening, so more time takes a new set-up.
func (r *run) fellShort(stock history.Stock) {
	share := stock.Share
	if r.StockTime == 0 || share >= enoughStock {
		return
	}
	const leastBelieved, margin = 0.1, 1.5 // a process that started late has shown no rate
	needed, setUps := float64(r.StockTime)/max(share, leastBelieved), r.options.stock.earlier+1
	if needed > float64(longestStock) || setUps == mostSetUps || stock.LackedKeys || !r.hasShownNothing() {
		r.note("only %.0f%% of a process's voters had made their ballots before the vote, so the rest took cores from it", 100*share)
		return
	}
	r.callOff(shortStockError{stockPlan{min(time.Duration(margin*needed), longestStock), setUps}})
}

// hasShownNothing reports whether a new set-up would hide no failure: no voter has come yet, and no replica has crashed.
func (r *run) hasShownNothing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.partial.Problems)+len(r.partial.Violations) == 0 && r.Clock.Now() < -r.Scenario.Lead()
}
