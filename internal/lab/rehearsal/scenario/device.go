package scenario

import "time"

// A Step is a point at which the page's client computes.
type Step int

// The steps.
const (
	SignIn    Step = iota // checking the office's keys, drawing the questions, and the dry runs
	Draft                 // a token, a ballot and a commitment for one question
	Join                  // from Cast until the join has left
	Answer                // from the invitation until the answer has left
	Receipt               // from the receipts until the page says "saved"
	Lodgement             // a ballot for one question, wrapped twice and signed
)

// desktopTimes is how long each step takes in Chromium on a desktop. Measure them
// again when the client changes, with BenchmarkRush of internal/web/page.
var desktopTimes = []time.Duration{
	SignIn:  110 * time.Millisecond,
	Draft:   40 * time.Millisecond,
	Join:    4 * time.Millisecond,
	Answer:  10 * time.Millisecond,
	Receipt: 9 * time.Millisecond,

	Lodgement: 40 * time.Millisecond, // taken to be as long as a draft, and not measured
}

// Computes returns how long the voter's device takes for a step.
func (v Voter) Computes(step Step) time.Duration { return v.slowed(desktopTimes[step]) }

// Work returns the time of an answer, which the page declares to its office.
func (v Voter) Work() time.Duration { return v.Computes(Answer) }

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
