package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// An Arrival is one person coming to their office.
type Arrival struct {
	At float64
	// Resident numbers them within the office. From the size of its electorate
	// upward, the numbers are of people who are not on its roll.
	Resident int
}

// Schedule returns each office's arrivals in order of time.
func (s *Scenario) Schedule() [][]Arrival {
	schedule := s.drawPoisson()
	for office := range s.Offices {
		random := s.stream(streamReplay, office, 0)
		if s.replays(office) {
			schedule[office] = s.drawReplay(office, random)
		}
		if len(s.Offices[office].Referenda) == 0 {
			schedule[office] = nil // they have nothing to come for
		}
		schedule[office] = s.addIneligible(office, schedule[office], random)
	}
	return schedule
}

// drawPoisson draws candidates at the highest rate that any office has in a
// span, each a resident taken uniformly from those who have not come, and keeps
// each with the chance that brings it down to the rate of their own office.
func (s *Scenario) drawPoisson() [][]Arrival {
	random, residents := s.stream(streamArrivals, 0, 0), newResidents(s.Offices)
	schedule := make([][]Arrival, len(s.Offices))
	factors := make([]float64, len(s.Offices))
	for _, p := range s.spans() {
		for office := range factors {
			factors[office] = s.factor(p, office)
		}
		ceiling := max(p.first, p.last) * slices.Max(factors)
		for at := p.from + random.ExpFloat64()/ceiling; at < p.to && residents.left > 0; at += random.ExpFloat64() / ceiling {
			office, resident := residents.draw(random)
			if random.Float64()*ceiling < p.rate(at)*factors[office] {
				residents.remove(office, resident)
				schedule[office] = append(schedule[office], Arrival{at, resident})
			}
		}
	}
	return schedule
}

// residents numbers the residents of all offices in one row, and knows who has come.
type residents struct {
	starts []int // of each office's numbers, and then their end
	came   []uint64
	left   int
}

func newResidents(offices []Office) *residents {
	r := &residents{starts: []int{0}}
	for _, office := range offices {
		r.left += office.Electorate
		r.starts = append(r.starts, r.left)
	}
	r.came = make([]uint64, r.left/64+1)
	return r
}

func (r *residents) draw(random *rand.Rand) (office, resident int) {
	for {
		if n := random.IntN(r.starts[len(r.starts)-1]); r.came[n/64]&(1<<(n%64)) == 0 {
			office = sort.SearchInts(r.starts, n+1) - 1
			return office, n - r.starts[office]
		}
	}
}

func (r *residents) remove(office, resident int) {
	n := r.starts[office] + resident
	r.came[n/64] |= 1 << (n % 64)
	r.left--
}

// replays reports whether counts decide who comes to an office.
func (s *Scenario) replays(office int) bool {
	return slices.ContainsFunc(s.Offices[office].Referenda, func(r int) bool { return s.Referenda[r].Counts != nil })
}

// replayed is the number of voters that counts give an office.
func (s *Scenario) replayed(office int) (voters int) {
	for _, q := range s.Referenda {
		voters = max(voters, sum(q.Counts[office]))
	}
	return voters
}

// drawReplay gives each of an office's first residents a time of their own,
// drawn with the shape of the arrivals.
func (s *Scenario) drawReplay(office int, random *rand.Rand) []Arrival {
	spans := s.spans()
	expected := s.expected(spans, office)
	arrivals := make([]Arrival, s.replayed(office))
	for resident := range arrivals {
		var chosen span
		for i, left := 0, random.Float64()*expected; i < len(spans) && left >= 0; i++ {
			if weight := spans[i].area() * s.factor(spans[i], office); weight > 0 {
				chosen, left = spans[i], left-weight
			}
		}
		arrivals[resident] = Arrival{chosen.draw(random), resident}
	}
	return arrivals
}

func (p span) draw(random *rand.Rand) float64 {
	for {
		at := p.from + random.Float64()*(p.to-p.from)
		if random.Float64()*max(p.first, p.last) < p.rate(at) {
			return at
		}
	}
}

// addIneligible adds strangers, who come with the same shape as the residents.
func (s *Scenario) addIneligible(office int, arrivals []Arrival, random *rand.Rand) []Arrival {
	stranger := s.Offices[office].Electorate
	for _, beside := range arrivals {
		if random.Float64() < s.Voters.Ineligible {
			arrivals = append(arrivals, Arrival{beside.At, stranger})
			stranger++
		}
	}
	slices.SortStableFunc(arrivals, func(a, b Arrival) int { return cmp.Compare(a.At, b.At) })
	return arrivals
}

func shuffle(random *rand.Rand, values []int) {
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
}

// A Kind says how a voter means to behave.
type Kind string

// The kinds of voter.
const (
	Honest        Kind = "honest"
	Jammer        Kind = "jammer"
	DoubleRequest Kind = "double_request"
	DoubleCast    Kind = "double_cast"
	Ineligible    Kind = "ineligible"
)

// A Voter is all that the seed fixes about one person, but for their arrival.
type Voter struct {
	Kind      Kind
	RoundTrip time.Duration
	Browser   bool
	Slowdown  float64     // of a browser's device against a desktop, or 0 if it never has to wait
	Patience  float64     // the seconds after which they stop waiting, or 0 if they never do
	Choices   map[int]int // an option for each referendum that they vote in
}

// Voter draws one person.
func (s *Scenario) Voter(office, resident int) Voter {
	random := s.stream(streamVoter, office, resident)
	v := Voter{Kind: s.Voters.drawKind(random), RoundTrip: s.Voters.drawRoundTrip(random), Choices: map[int]int{}}
	if resident >= s.Offices[office].Electorate {
		v.Kind = Ineligible
	}
	for _, referendum := range s.Offices[office].Referenda {
		q := &s.Referenda[referendum]
		if q.Counts == nil {
			v.Choices[referendum] = q.Options.draw(random)
		} else if v.Kind == Ineligible {
			v.Choices[referendum] = 0
		}
		// Residents take a replay's options in order. Their times are drawn apart.
		before := 0
		for option, count := range q.Counts[office] {
			if before <= resident && resident < before+count {
				v.Choices[referendum] = option
			}
			before += count
		}
	}
	if v.Browser = random.Float64() < s.Voters.Browsers; v.Browser && s.Voters.Slowdown != nil {
		v.Slowdown = drawLogUniform(random, s.Voters.Slowdown[0], s.Voters.Slowdown[1])
	}
	if v.Kind == Honest && random.Float64() < s.Voters.Impatient {
		v.Patience = drawLogUniform(random, s.Voters.Patience[0], s.Voters.Patience[1])
	}
	return v
}

// Whims returns the source of one device's dropouts and returns.
func (s *Scenario) Whims(office, resident, device int) *rand.Rand {
	return s.stream(streamDevice+device, office, resident)
}

// Mishaps returns the source of one voter's late frames.
func (s *Scenario) Mishaps(office, resident int) *rand.Rand {
	return s.stream(streamLink, office, resident)
}

func (b Behaviour) drawKind(random *rand.Rand) Kind {
	switch x := random.Float64(); {
	case x < b.Jammers:
		return Jammer
	case x < b.Jammers+b.DoubleRequest:
		return DoubleRequest
	case x < b.Jammers+b.DoubleRequest+b.DoubleCast:
		return DoubleCast
	}
	return Honest
}

func (b Behaviour) drawRoundTrip(random *rand.Rand) time.Duration {
	// A logarithm cannot start at zero, so such a range starts at 1 ms.
	least, greatest := b.RoundTripMS[0], b.RoundTripMS[1]
	if least == 0 {
		least = min(1, greatest)
	}
	return Duration(drawLogUniform(random, least, greatest) / 1000)
}

func drawLogUniform(random *rand.Rand, least, greatest float64) float64 {
	x := random.Float64()
	return math.Pow(least, 1-x) * math.Pow(greatest, x)
}
