package timeline

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"referendum/internal/lab/rehearsal/history"
)

// A Part is what one machine knows.
type Part struct {
	Trace   Trace // empty if it has no replicas
	Offices map[int]*Office
	Timings map[string]Timing // of all its replicas, by the names in Timed
}

// A Step is something that an office does once. All but Served are the words of a line in its replicas' logs.
type Step string

// The steps, in order. An office above the towns has only the first and the last two.
const (
	Led      Step = "the office has a leader"
	Served   Step = "served" // its last voter could leave, of those who never vanished
	Closed   Step = "closed"
	Mixed    Step = "mixed"
	Recorded Step = "recorded"
	Released Step = "released"
	Counted  Step = "counted"
	Sealed   Step = "sealed"
)

// An Office is the course of one office. Times are seconds from the opening.
type Office struct {
	ID string `json:"office"`
	// Steps has when the first of its replicas took each step.
	Steps map[Step]float64 `json:"steps"`
	// Terms has when the leader of each term was first known.
	Terms         map[uint64]float64 `json:"terms"`
	Machines      []int              `json:"machines"`
	Voters        int64              `json:"voters"`
	Holders       []int              `json:"holders,omitempty"`
	Interruptions []Interruption     `json:"interruptions,omitempty"` // as its seal lists them
}

// An Interruption is a span in which an office cannot show that voters could reach it.
type Interruption struct {
	Cause string  `json:"cause"`
	From  float64 `json:"from"`
	To    float64 `json:"to"`
}

// Office returns what the machine knows of an office, for the caller to add to.
func (p *Part) Office(office int) *Office {
	if p.Offices == nil {
		p.Offices = map[int]*Office{}
	}
	if p.Offices[office] == nil {
		p.Offices[office] = newOffice()
	}
	return p.Offices[office]
}

func newOffice() *Office { return &Office{Steps: map[Step]float64{}, Terms: map[uint64]float64{}} }

// AddLog takes the steps of one referendum from a replica's log. One that starts again logs them again, and the first time counts.
func (o *Office) AddLog(text, referendum string, clock history.Clock) {
	for line := range strings.Lines(text) {
		var l struct {
			Time       time.Time
			Msg        Step
			Referendum string
			Term       uint64
		}
		switch {
		case json.Unmarshal([]byte(line), &l) != nil:
		case l.Msg == Led:
			keepFirst(o.Steps, Led, clock.Reads(l.Time))
			keepFirst(o.Terms, l.Term, clock.Reads(l.Time))
		case l.Referendum == referendum && slices.Contains([]Step{Closed, Mixed, Recorded, Released, Counted, Sealed}, l.Msg):
			keepFirst(o.Steps, l.Msg, clock.Reads(l.Time))
		}
	}
}

func keepFirst[K comparable](times map[K]float64, key K, at float64) {
	if first, seen := times[key]; !seen || at < first {
		times[key] = at
	}
}

func (o *Office) merge(other *Office) {
	for step, at := range other.Steps {
		keepFirst(o.Steps, step, at)
	}
	for term, at := range other.Terms {
		keepFirst(o.Terms, term, at)
	}
	o.Machines, o.Voters = append(o.Machines, other.Machines...), o.Voters+other.Voters
	o.Holders, o.Interruptions = append(o.Holders, other.Holders...), append(o.Interruptions, other.Interruptions...)
}

// Timed names the histograms in a replica's metrics that say what it waits for.
var Timed = []string{"turn_wait", "turn", "job_wait", "sync", "examination", "commit"}

// A Timing is how often something happened, and how long that took in all.
type Timing struct {
	Count   float64 `json:"count"`
	Seconds float64 `json:"seconds"`
}

func (t Timing) plus(other Timing) Timing {
	return Timing{t.Count + other.Count, t.Seconds + other.Seconds}
}

// AddMetrics takes one replica's metrics.
func (p *Part) AddMetrics(text string) {
	value := func(metric string) float64 {
		_, rest, _ := strings.Cut(text, "\nreferendum_"+metric+" ")
		number, _, _ := strings.Cut(rest, "\n")
		x, _ := strconv.ParseFloat(number, 64) // zero if it is missing, as at an added door
		return x
	}
	if p.Timings == nil {
		p.Timings = map[string]Timing{}
	}
	for _, name := range Timed {
		p.Timings[name] = p.Timings[name].plus(Timing{value(name + "_seconds_count"), value(name + "_seconds_sum")})
	}
}
