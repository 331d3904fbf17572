package queue

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/federation"
)

var epoch = time.Date(2030, 1, 1, 8, 0, 0, 0, time.UTC)

func at(seconds float64) time.Time { return epoch.Add(time.Duration(seconds * float64(time.Second))) }

// oneOffice returns a manifest whose only office holds a referendum for each
// pair of opening and closing times.
func oneOffice(windows ...[2]float64) *federation.Manifest {
	m := &federation.Manifest{Mixing: federation.DefaultMixing(), Offices: make([]federation.Office, 1)}
	for i, w := range windows {
		m.Referenda = append(m.Referenda, federation.Referendum{Opens: at(w[0]), Closes: at(w[1])})
		m.Offices[0].Referenda = append(m.Offices[0].Referenda, i)
	}
	return m
}

// A day is what became of the voters of some offices.
type day struct {
	stranded int
	waits    []float64 // from arrival to the start of the batch
	delays   []float64 // the part of that after the batch could have started
}

// play sends arrivals through one office's queue, with last call at lastCall.
func (d *day) play(arrivals []float64, lastCall float64, electorate int) {
	q := New[float64](oneOffice([2]float64{0, lastCall + 8}), 0)
	now, absent := at(0), electorate
	for {
		d.stranded += len(q.Advance(now, 0))
		settled := at(lastCall + 0.75) // as if someone far away came at the last moment
		if !now.Before(settled) {
			q.Settle(at(lastCall))
		}
		batch, again := q.Next(now, absent)
		if now.Before(settled) {
			again = earlier(again, settled)
		}
		if batch.Tickets != nil {
			d.start(batch, now.Sub(epoch).Seconds(), lastCall)
			continue
		}
		switch {
		case len(arrivals) > 0 && at(arrivals[0]).Before(again):
			now = at(arrivals[0])
			q.Arrived(now)
			q.Add(&Ticket[float64]{Voter: arrivals[0], Since: now})
			arrivals, absent = arrivals[1:], absent-1
		case again.IsZero():
			return
		default:
			now = again
		}
	}
}

func (d *day) start(batch Batch[float64], now, lastCall float64) {
	could := batch.Tickets[min(len(batch.Tickets), 100)-1].Voter
	if len(batch.Tickets) < 100 {
		could = max(could, min(batch.Tickets[0].Voter+10, lastCall))
	}
	for _, t := range batch.Tickets {
		d.waits = append(d.waits, now-t.Voter)
		d.delays = append(d.delays, now-max(could, t.Voter))
	}
}

// poisson draws arrivals up to end, at the peak rate times shape.
func poisson(rng *rand.Rand, peak, end float64, shape func(float64) float64) (arrivals []float64) {
	for t := rng.ExpFloat64() / peak; t < end; t += rng.ExpFloat64() / peak {
		if rng.Float64() < shape(t/end) {
			arrivals = append(arrivals, t)
		}
	}
	return arrivals
}

// region plays 150 offices of very uneven size for 90 seconds.
func (d *day) region(seed uint64, shape func(float64) float64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	for range 150 {
		rate := max(7*math.Exp(1.3*rng.NormFloat64()), 1)
		d.play(poisson(rng, rate, 90, shape), 90, int(rate*730))
	}
}

func quantile(values []float64, q float64) float64 {
	slices.Sort(values)
	return values[int(q*float64(len(values)-1))]
}

func steady(float64) float64 { return 1 }

func fading(x float64) float64 { return min(1, 0.3+2.1*(1-x)) }

func TestHoldBackStrandsAlmostNobody(t *testing.T) {
	d := &day{}
	d.region(1, steady)
	if share := float64(d.stranded) / float64(len(d.waits)); share > 0.0005 {
		t.Errorf("%d of %d voters were stranded", d.stranded, len(d.waits))
	}
}

// BenchmarkPolicy reports what the policy costs voters, apart from any run.
func BenchmarkPolicy(b *testing.B) {
	for name, shape := range map[string]func(float64) float64{"steady": steady, "fading": fading} {
		b.Run(name, func(b *testing.B) {
			d := &day{}
			for seed := range uint64(b.N) {
				d.region(seed, shape)
			}
			b.ReportMetric(100*float64(d.stranded)/float64(len(d.waits)), "%stranded")
			b.ReportMetric(quantile(d.waits, 0.5), "wait-p50-s")
			b.ReportMetric(quantile(d.waits, 0.99), "wait-p99-s")
			b.ReportMetric(quantile(d.delays, 0.99), "delay-p99-s")
		})
	}
}
