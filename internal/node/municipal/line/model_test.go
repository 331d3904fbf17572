package line

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
)

// A model is what the policy alone does to the voters of many offices, whose runs
// take no time and lose nobody. It is quick enough to count rare strandings.
type model struct {
	stranded int
	waits    []time.Duration // of the served
}

// office plays arrivals, in order, up to a last call.
func (m *model) office(arrivals []time.Time, lastCall time.Time, electorate int) {
	mixing := federation.DefaultMixing()
	mixing.Largest = mixing.Batch + mixing.Batch/5
	p, absent := newPolicy(mixing), electorate
	var line []time.Time
	serve := func(now time.Time, final bool) (again time.Time) {
		for len(line) > 0 {
			v := party{waiting: len(line), oldest: line[0], absent: absent, lastCall: lastCall, final: final}
			take, again := p.take(v, now)
			if take == 0 {
				return again
			}
			switch m := (margin{p.reserve(), final || p.mayEmpty(v, 1, now)}); {
			case m.allows(len(line) - take):
			case m.orNobody && len(line) <= mixing.Largest:
				take = len(line)
			case len(line)-m.reserve >= p.needed():
				take = len(line) - m.reserve
			default:
				return time.Time{}
			}
			for _, since := range line[:take] {
				m.waits = append(m.waits, now.Sub(since))
			}
			line = line[take:]
		}
		return time.Time{}
	}
	var again time.Time
	waitUntil := func(t time.Time) {
		for !again.IsZero() && again.Before(t) {
			again = serve(again, false)
		}
	}
	for _, now := range arrivals {
		waitUntil(now)
		p.forecast.observe(now)
		line, absent = append(line, now), absent-1
		again = serve(now, false)
	}
	settled := lastCall.Add(750 * time.Millisecond) // as if someone far away came at the last moment
	waitUntil(settled)
	serve(settled, true)
	m.stranded += len(line)
}

// region plays 150 offices of very uneven size for 90 seconds. The shape gives the
// share of its peak rate that each has, at each fraction of that time.
func (m *model) region(seed uint64, shape func(float64) float64) {
	const length = 90.0
	rng := rand.New(rand.NewPCG(seed, 0))
	at := func(seconds float64) time.Time {
		return federationtest.Opens.Add(time.Duration(seconds * float64(time.Second)))
	}
	for range 150 {
		peak := max(7*math.Exp(1.3*rng.NormFloat64()), 1)
		var arrivals []time.Time
		for t := rng.ExpFloat64() / peak; t < length; t += rng.ExpFloat64() / peak {
			if rng.Float64() < shape(t/length) {
				arrivals = append(arrivals, at(t))
			}
		}
		m.office(arrivals, at(length), int(peak*730))
	}
}

func (m *model) strandedShare() float64 { return float64(m.stranded) / float64(len(m.waits)) }

func steady(float64) float64 { return 1 }

func fading(x float64) float64 { return min(1, 0.3+2.1*(1-x)) }

func TestTheReserveStrandsAlmostNobody(t *testing.T) {
	var m model
	if m.region(1, steady); m.strandedShare() > 0.0005 {
		t.Errorf("%d voters were stranded, and %d served", m.stranded, len(m.waits))
	}
}

// BenchmarkPolicy reports what the policy costs voters, apart from any run's time.
func BenchmarkPolicy(b *testing.B) {
	for name, shape := range map[string]func(float64) float64{"steady": steady, "fading": fading} {
		b.Run(name, func(b *testing.B) {
			var m model
			for seed := range uint64(b.N) {
				m.region(seed, shape)
			}
			slices.Sort(m.waits)
			b.ReportMetric(100*m.strandedShare(), "%stranded")
			b.ReportMetric(m.waits[len(m.waits)/2].Seconds(), "wait-p50-s")
			b.ReportMetric(m.waits[len(m.waits)*99/100].Seconds(), "wait-p99-s")
		})
	}
}
