package scenario

import (
	"slices"
	"time"
)

// A Step is a point at which the page's client computes.
type Step int

// The steps. Each but the last ends with the message of its name.
const (
	Join Step = iota
	Answer
	Receipt
)

// desktopTimes is how long each step takes in Chromium on a desktop. Measure them
// again when the client changes, with BenchmarkSteps of internal/web/page.
var desktopTimes = []time.Duration{
	Join:    25 * time.Millisecond,
	Answer:  24 * time.Millisecond,
	Receipt: 17 * time.Millisecond,
}

// Computes returns how long the voter's device takes for a step.
func (v Voter) Computes(step Step) time.Duration { return v.slowed(desktopTimes[step]) }

// Work returns the time of the heaviest step, which the page declares to its office.
func (v Voter) Work() time.Duration { return v.slowed(slices.Max(desktopTimes)) }

func (v Voter) slowed(d time.Duration) time.Duration { return time.Duration(float64(d) * v.Slowdown) }

// choosing is how many seconds pass between a browser's code and its Cast.
const choosing = 5

// Lead returns how long before their arrival a voter may first reach their office.
func (s *Scenario) Lead() float64 {
	if s.Voters.Browsers > 0 {
		return choosing
	}
	return 0
}
