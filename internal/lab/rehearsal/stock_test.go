package rehearsal

import (
	"errors"
	"testing"
	"time"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/lab/rehearsal/stage"
)

func TestOnlyVotersWhoLackedTimeHaveARehearsalSetUpAgain(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*run, *history.Stock)
		next   time.Duration
	}{
		"half have their ballots": {func(*run, *history.Stock) {}, 3 * time.Minute},
		"nearly all have":         {func(_ *run, s *history.Stock) { s.Share = 0.96 }, 0},
		"it would take too long":  {func(_ *run, s *history.Stock) { s.Share = 0.1 }, 0},
		"an office gave no keys":  {func(_ *run, s *history.Stock) { s.LackedKeys = true }, 0},
		"a replica has crashed":   {func(r *run, _ *history.Stock) { r.problem(errors.New("a crash")) }, 0},
		"voting has opened":       {func(r *run, _ *history.Stock) { r.Clock = history.NewClock(time.Now().Add(-time.Second)) }, 0},
		"it is the last set-up":   {func(r *run, _ *history.Stock) { r.options.stock.earlier = mostSetUps - 1 }, 0},
	} {
		r, stock := newRun(Options{}), history.Stock{Share: 0.5}
		r.Stage = &stage.Stage{Config: stage.Config{Scenario: new(scenario.Scenario), StockTime: time.Minute}, Clock: history.NewClock(time.Now().Add(time.Hour))}
		var next shortStockError
		r.callOff = func(cause error) { next, _ = errors.AsType[shortStockError](cause) }
		c.change(r, &stock)
		if r.fellShort(stock); next.time != c.next {
			t.Errorf("%s: the next set-up has %v, want %v", name, next.time, c.next)
		}
	}
}
