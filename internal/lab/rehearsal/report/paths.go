package report

import (
	"fmt"
	"strings"

	"referendum/internal/lab/rehearsal/figures"
)

// slowestPercent is the share of a service time's voters who count as its tail.
const slowestPercent = 2

// A Path describes the voters of a service time who came to their receipts in one way.
type Path struct {
	Times
	Name    string           `json:"path"`
	Slowest int64            `json:"slowest"` // how many of them are in that tail
	Legs    map[string]Times `json:"legs"`
}

// pathsOf returns the paths that anyone took.
func pathsOf(t *figures.Tally, service figures.Measure) []Path {
	paths, tail := []Path{}, t.Of(service).Percentile(100-slowestPercent)
	for _, name := range figures.Paths {
		measure := service.On(name)
		path := Path{Times: timesOf(t.Of(measure)), Name: string(name), Slowest: t.Of(measure).Above(tail), Legs: map[string]Times{}}
		for _, leg := range figures.Legs {
			path.Legs[string(leg)] = timesOf(t.Of(measure.Leg(leg)))
		}
		if path.Count > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

func (p Path) String() string {
	var medians []string
	for _, leg := range figures.Legs {
		medians = append(medians, figures.Seconds(p.Legs[string(leg)].P50))
	}
	return fmt.Sprintf("%v; legs %s; %d in the slowest %d%%", p.Times, strings.Join(medians, " + "), p.Slowest, slowestPercent)
}
