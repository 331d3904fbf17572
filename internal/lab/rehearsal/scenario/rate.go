package scenario

import (
	"errors"
	"fmt"
	"slices"
)

const (
	maxRate   = 1e6 // voters a second
	maxFactor = 1000
)

func (s *Scenario) checkArrivals() error {
	previous := 0.0
	for _, point := range s.Arrivals {
		if len(point) != 2 || !isTime(point[0]) || point[0] < previous || point[1] < 0 || point[1] > maxRate {
			return fmt.Errorf("arrivals: %v is not [second, voters per second], in order of time", point)
		}
		previous = point[0]
	}
	for _, surge := range s.Surges {
		if _, err := s.OfficeIndex(surge.District); err != nil {
			return fmt.Errorf("surges: %w", err)
		}
		if !isTime(surge.From) || !isTime(surge.To) || surge.To < surge.From || surge.Factor < 0 || surge.Factor > maxFactor {
			return fmt.Errorf("surges: from_s must not be after to_s, and factor must be from 0 to %d", maxFactor)
		}
	}
	for office := range s.Offices {
		if s.replayed(office) > 0 && s.expected(s.spans(), office) == 0 {
			return errors.New("arrivals: a replay needs a rate above zero at some time")
		}
	}
	return nil
}

func (s *Scenario) lastArrival() float64 {
	if len(s.Arrivals) == 0 {
		return 0
	}
	return s.Arrivals[len(s.Arrivals)-1][0]
}

// A span is a stretch of time in which the federation's rate is a straight
// line, and no surge begins or ends.
type span struct {
	from, to    float64
	first, last float64 // the rate at each end, without surges
}

func (p span) rate(at float64) float64 {
	return p.first + (p.last-p.first)*(at-p.from)/(p.to-p.from)
}

func (p span) area() float64 { return (p.first + p.last) / 2 * (p.to - p.from) }

func (s *Scenario) spans() (spans []span) {
	for i := 1; i < len(s.Arrivals); i++ {
		line := span{s.Arrivals[i-1][0], s.Arrivals[i][0], s.Arrivals[i-1][1], s.Arrivals[i][1]}
		cuts := []float64{line.from, line.to}
		for _, surge := range s.Surges {
			cuts = append(cuts, min(max(surge.From, line.from), line.to), min(max(surge.To, line.from), line.to))
		}
		slices.Sort(cuts)
		cuts = slices.Compact(cuts)
		for j := 1; j < len(cuts); j++ {
			spans = append(spans, span{cuts[j-1], cuts[j], line.rate(cuts[j-1]), line.rate(cuts[j])})
		}
	}
	return spans
}

// factor is the product of the surges in force at an office during a span.
func (s *Scenario) factor(p span, office int) float64 {
	factor := 1.0
	for _, surge := range s.Surges {
		if surge.From <= p.from && p.to <= surge.To && s.Under(s.index[surge.District], office) {
			factor *= surge.Factor
		}
	}
	return factor
}

// expected is how many would come if the whole federation had an office's surges.
func (s *Scenario) expected(spans []span, office int) (voters float64) {
	for _, p := range spans {
		voters += p.area() * s.factor(p, office)
	}
	return voters
}

// A Window is a stretch of time.
type Window struct {
	From float64 `json:"from_s"`
	To   float64 `json:"to_s"`
}

// Peak returns the times at which the federation's arrivals, surges included,
// are at their highest. If they only touch it, these are the times at which
// they are within a tenth of it.
func (s *Scenario) Peak() []Window {
	spans, highest := s.spans(), 0.0
	for i, p := range spans {
		var surged, residents float64
		for office := range s.Offices {
			surged += float64(s.Offices[office].Electorate) * s.factor(p, office)
			residents += float64(s.Offices[office].Electorate)
		}
		spans[i].first *= surged / residents
		spans[i].last *= surged / residents
		highest = max(highest, spans[i].first, spans[i].last)
	}
	var level, near []Window
	const rounding = 1 - 1e-9
	for _, p := range spans {
		if min(p.first, p.last) >= highest*rounding {
			level = append(level, Window{p.from, p.to})
		}
		if max(p.first, p.last) > highest*0.9 {
			near = append(near, p.above(highest*0.9))
		}
	}
	if level != nil {
		return level
	}
	return near
}

// above returns the part of a span in which the rate is at least least.
func (p span) above(least float64) Window {
	crossing := p.from + (least-p.first)/(p.last-p.first)*(p.to-p.from)
	switch {
	case p.first < least:
		return Window{crossing, p.to}
	case p.last < least:
		return Window{p.from, crossing}
	}
	return Window{p.from, p.to}
}
