package main

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachKindSharesItsCoresAsItMay(t *testing.T) {
	const voting, ending = 40 * time.Second, 30 * time.Second
	for _, c := range []struct {
		kinds   []string // of scenarios that each ask for four cores
		machine int
		starts  string // in seconds
	}{
		{[]string{light, light, light}, 4, "[0 0 40]"},
		{[]string{medium, medium}, 4, "[0 40]"},
		{[]string{medium, light}, 4, "[0 40]"},
		{[]string{light, medium}, 4, "[0 40]"},
		{[]string{heavy, light}, 4, "[0 70]"},
		{[]string{light, heavy}, 4, "[0 70]"},
		{[]string{heavy, heavy, medium}, 8, "[0 0 70]"},
		{[]string{light, light}, 2, "[0 70]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var trials []trial
			for i, kind := range c.kinds {
				trials = append(trials, trial{name: fmt.Sprint(i), kind: kind, cores: 4})
			}
			var mu sync.Mutex
			var starts []float64
			began := time.Now()
			failed := schedule(trials, []int{10, 11, 12, 13, 14, 15, 16, 17}[:c.machine], func(each trial, cores []int, votersGone func()) bool {
				mu.Lock()
				starts = append(starts, time.Since(began).Seconds())
				mu.Unlock()
				if len(cores) != min(4, c.machine) {
					t.Errorf("%v on %d cores: one gets %v", c.kinds, c.machine, cores)
				}
				time.Sleep(voting)
				votersGone()
				time.Sleep(ending)
				return each.name != "1"
			})
			if fmt.Sprint(starts) != c.starts || !slices.Equal(failed, []string{"1"}) {
				t.Errorf("%v on %d cores start at %v, want %s, and %v failed", c.kinds, c.machine, starts, c.starts, failed)
			}
		})
	}
}
