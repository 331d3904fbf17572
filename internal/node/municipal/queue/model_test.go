package queue

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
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
	rng      *rand.Rand
	dropout  float64 // the share of a run's voters who do not finish it
	stranded int     // of those who never dropped out
	void     int
	waits    []float64 // from arrival to the start of the batch that served
	delays   []float64 // the part of that after their first batch could have started
}

// A visitor is a voter of the model. Its times are in seconds.
type visitor struct {
	arrived, joins, could float64
	dropped, overdue      bool
}

// An office plays one queue.
type office struct {
	*day
	q        *Queue[*visitor]
	lastCall float64
	coming   []*visitor // by when they join
	absent   int
}

// play sends arrivals through one office's queue, with last call at lastCall.
func (d *day) play(arrivals []float64, lastCall float64, electorate int) {
	o := &office{day: d, q: New[*visitor](oneOffice([2]float64{0, lastCall + 8}), 0), lastCall: lastCall, absent: electorate}
	for _, t := range arrivals {
		o.coming = append(o.coming, &visitor{arrived: t, joins: t})
	}
	for now := at(0); !now.IsZero(); {
		now = o.step(now)
	}
}

// step does one thing, and returns the time of the next.
func (o *office) step(now time.Time) time.Time {
	for _, miss := range o.q.Advance(now, 0) {
		if !miss.Ticket.Voter.dropped {
			o.stranded++
		}
	}
	settled := at(o.lastCall + 0.75) // as if someone far away came at the last moment
	if !now.Before(settled) {
		o.q.Settle(at(o.lastCall))
	}
	for ; len(o.coming) > 0 && !now.Before(at(o.coming[0].joins)) && o.q.Open() != 0; o.coming = o.coming[1:] {
		o.join(o.coming[0], now)
	}
	batch, again := o.q.Next(now, o.absent)
	if batch.Tickets != nil {
		o.run(batch.Tickets, now.Sub(epoch).Seconds())
	}
	if now.Before(settled) {
		again = earlier(again, settled)
	}
	if len(o.coming) > 0 && o.q.Open() != 0 {
		again = earlier(again, at(o.coming[0].joins))
	}
	return again
}

func (o *office) join(v *visitor, now time.Time) {
	if v.could == 0 {
		o.q.Arrived(now)
	}
	if v.overdue {
		now = o.q.Overdue(at(v.arrived), now)
	}
	o.q.Add(&Ticket[*visitor]{Voter: v, Since: now})
	o.absent--
}

// run sends dropouts away for 2 to 10 s, and the others too for a moment if too
// few are left.
func (o *office) run(tickets []*Ticket[*visitor], now float64) {
	could := o.couldStart(tickets)
	var members []*visitor
	for _, t := range tickets {
		v := t.Voter
		if v.could == 0 {
			v.could = max(could, v.arrived)
		}
		if o.rng.Float64() < o.dropout {
			v.dropped, v.overdue = true, false
			o.sendAway(v, now+2+8*o.rng.Float64())
		} else {
			members = append(members, v)
		}
	}
	if o.dropout > 0 {
		o.q.Ended(len(tickets), len(tickets)-len(members))
	}
	void := len(members) < o.q.mixing.Floor
	if void {
		o.void++
	}
	for _, v := range members {
		if v.overdue = void; void {
			o.sendAway(v, now+1.5)
		} else if !v.dropped {
			o.waits, o.delays = append(o.waits, now-v.arrived), append(o.delays, now-v.could)
		}
	}
}

func (o *office) couldStart(tickets []*Ticket[*visitor]) float64 {
	var joins []float64
	for _, t := range tickets {
		joins = append(joins, t.Voter.joins)
	}
	slices.Sort(joins)
	if len(joins) >= 100 {
		return joins[99]
	}
	return max(joins[len(joins)-1], min(joins[0]+10, o.lastCall))
}

func (o *office) sendAway(v *visitor, until float64) {
	v.joins = until
	i := sort.Search(len(o.coming), func(i int) bool { return o.coming[i].joins > until })
	o.coming = slices.Insert(o.coming, i, v)
	o.absent++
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
	d.rng = rand.New(rand.NewPCG(seed, 1))
	for range 150 {
		rate := max(7*math.Exp(1.3*rng.NormFloat64()), 1)
		d.play(poisson(rng, rate, 90, shape), 90, int(rate*730))
	}
}

// quietHour plays as many at 20 voters a second in all. It leaves out the
// offices that nothing can serve, because fewer come than the floor.
func (d *day) quietHour(seed uint64, shape func(float64) float64) {
	rng := rand.New(rand.NewPCG(seed, 0))
	d.rng = rand.New(rand.NewPCG(seed, 1))
	for range 150 {
		rate := 0.06 * math.Exp(1.3*rng.NormFloat64())
		if arrivals := poisson(rng, rate, 3600, shape); len(arrivals) >= federation.DefaultMixing().Floor {
			d.play(arrivals, 3600, int(rate*90_000))
		}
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

// BenchmarkPolicy reports what the policy costs voters, apart from any run's time.
func BenchmarkPolicy(b *testing.B) {
	for name, play := range map[string]func(*day, uint64){
		"steady":       func(d *day, seed uint64) { d.region(seed, steady) },
		"fading":       func(d *day, seed uint64) { d.region(seed, fading) },
		"quiet":        func(d *day, seed uint64) { d.quietHour(seed, steady) },
		"quiet-fading": func(d *day, seed uint64) { d.quietHour(seed, fading) },
	} {
		b.Run(name, func(b *testing.B) {
			d := &day{dropout: 0.04}
			for seed := range uint64(b.N) {
				play(d, seed)
			}
			b.ReportMetric(100*float64(d.stranded)/float64(len(d.waits)), "%stranded")
			b.ReportMetric(float64(d.void)/float64(b.N), "void-runs")
			b.ReportMetric(quantile(d.waits, 0.5), "wait-p50-s")
			b.ReportMetric(quantile(d.waits, 0.99), "wait-p99-s")
			b.ReportMetric(quantile(d.delays, 0.99), "delay-p99-s")
		})
	}
}
