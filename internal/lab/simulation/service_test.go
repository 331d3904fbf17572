package simulation_test

import (
	"errors"
	"hash/maphash"
	"math"
	"sync"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// A rush is the time up to last call at one office, with a rehearsal's usual voters.
type rush struct {
	jammers float64
	// victim, if set, is stopped every 15 s, for 5 s.
	victim func(*simulation.Simulation) *world.Machine
	stop   func(*world.Machine)
}

const (
	rushLength = 90 * time.Second
	rerun      = figures.Measure("twice") // from the first of two invitations to the receipt
)

// BenchmarkService gives a rehearsal's figures in simulated time, and so the part
// of them that is the protocol's. Each iteration is nine offices, with new seeds.
func BenchmarkService(b *testing.B) {
	leader := func(s *simulation.Simulation) *world.Machine { return s.Leader(leaf) }
	relay := func(s *simulation.Simulation) *world.Machine { return world.Pick(s.World, relaysOf(s)) }
	for _, c := range []struct {
		name string
		rush
	}{
		{"calm", rush{}},
		{"jammers", rush{jammers: 0.001}},
		{"leader killed", rush{victim: leader, stop: (*world.Machine).Kill}},
		{"leader dark", rush{victim: leader, stop: (*world.Machine).CutPower}},
		{"relay killed", rush{victim: relay, stop: (*world.Machine).Kill}},
		{"relay dark", rush{victim: relay, stop: (*world.Machine).CutPower}},
	} {
		b.Run(c.name, func(b *testing.B) {
			rates := []float64{60, 30, 20, 12, 8, 6, 4, 3, 2}
			tallies := make([]*figures.Tally, b.N*len(rates))
			var offices sync.WaitGroup
			for i := range tallies {
				offices.Go(func() { tallies[i] = c.play(b, uint64(i), rates[i%len(rates)]) })
			}
			offices.Wait()
			all := figures.NewTally()
			for _, tally := range tallies {
				all.Merge(tally)
			}
			service := all.Of(figures.Service)
			b.ReportMetric(all.Of(rerun).Percentile(50), "rerun-p50-s")
			b.ReportMetric(all.Of(rerun).Percentile(90), "rerun-p90-s")
			b.ReportMetric(service.Percentile(50), "p50-s")
			b.ReportMetric(service.Percentile(90), "p90-s")
			b.ReportMetric(service.Percentile(99), "p99-s")
			for _, count := range []figures.Count{figures.TimedOut, figures.Alone, figures.Stranded} {
				b.ReportMetric(100*float64(all.Counts[count])/float64(all.Counts[figures.Arrived]), string(count)+"-%")
			}
		})
	}
}

func (r rush) play(t testing.TB, seed uint64, rate float64) *figures.Tally {
	s := newTown(t, seed, int(2*rate*rushLength.Seconds()), rushLength+townMixing.LastCall)
	d := &diary{s, figures.NewQueue(), figures.NewTally(), maphash.MakeSeed(), map[int]bool{}}
	gap := func() time.Duration { return time.Duration(s.Rand.ExpFloat64() / rate * float64(time.Second)) }
	for at := 2 * time.Second; at < rushLength; at += gap() {
		plan := honest(s, leaf, len(s.Voters), 0)
		plan.Arrives, plan.RoundTrip = at, time.Duration(float64(20*time.Millisecond)*math.Pow(10, s.Rand.Float64()))
		plan.Dropout, plan.Returns = 0.02, s.Between(2*time.Second, 10*time.Second)
		if s.Chance(r.jammers) {
			plan.Offence = shuffle.WrongVector
		}
		s.AddVoter(plan)
	}
	s.WrapSession = d.follow
	for at := 15 * time.Second; r.victim != nil && at < rushLength-10*time.Second; at += 15 * time.Second {
		s.After(at+s.Between(0, 4*time.Second), func() {
			m := r.victim(s)
			r.stop(m)
			s.After(5*time.Second, m.Start)
		})
	}
	if err := s.Finish(patience); err != nil {
		t.Error(err)
	}
	d.tally.AddQueue(scenario.Mixing{Batch: townMixing.Batch, Patience: townMixing.Patience.Seconds()}, d.queue)
	return d.tally
}

// A diary notes what a rehearsal's figures are made from.
type diary struct {
	*simulation.Simulation
	queue *figures.Queue
	tally *figures.Tally
	seed  maphash.Seed
	came  map[int]bool
}

func (d *diary) now() figures.Millis { return figures.Millis(d.Now().Milliseconds()) }

func (d *diary) follow(v *simulation.Voter, session simulation.Session) simulation.Session {
	timed := !d.came[v.Number] && v.Offence == 0
	if d.came[v.Number] = true; timed {
		d.tally.Counts[figures.Arrived]++
	}
	return &noted{Session: session, diary: d, timed: timed, arrived: d.now()}
}

// noted is one visit. Only an honest voter's first is timed.
type noted struct {
	simulation.Session
	diary   *diary
	timed   bool
	arrived figures.Millis
	began   figures.Millis // the present stay
	stays   []int
}

func (n *noted) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	effects := n.Session.Frame(now, link, frame)
	for _, e := range effects {
		if e.Action == voter.Report {
			n.note(e.Progress, frame[1:])
		}
	}
	return effects
}

func (n *noted) note(p *voter.Progress, body []byte) {
	d, q := n.diary, n.diary.queue
	run := figures.RunKey(maphash.Comparable(d.seed, p.Run))
	refusal, _ := errors.AsType[protocol.Refusal](p.Err)
	switch {
	case (p.Stage == voter.Joined || p.Stage == voter.Voided || p.Stage == voter.LeftOut) && n.stays != nil:
		n.began = d.now() - n.arrived
		if n.timed && p.Stage == voter.LeftOut {
			q.Stays[n.stays[len(n.stays)-1]].Dropped = true
		}
	case p.Stage == voter.Invited:
		if _, seen := q.Runs[run]; !seen {
			size := must.Get(shuffle.InvitationHeader(body)).Size
			q.Runs[run] = figures.Run{Start: d.now(), Size: size, LastCall: figures.Millis(rushLength.Milliseconds())}
		}
		n.stays, q.Stays = append(n.stays, len(q.Stays)), append(q.Stays, figures.Stay{Arrived: n.arrived, Began: n.began, Run: run})
	case p.Stage == voter.Receipted:
		key := figures.BundleKey{Run: run, Root: maphash.Bytes(d.seed, p.Receipt.Statement.Body)}
		bundle := q.Bundles[key]
		if bundle.Ballots++; n.timed {
			bundle.OnTime++
			q.Stays[n.stays[0]].Measure, q.Stays[n.stays[0]].Receipt = figures.Service, d.now()-n.arrived
		}
		seen := q.Runs[run]
		seen.Issued = true
		q.Bundles[key], q.Runs[run] = bundle, seen
		if n.timed && len(n.stays) == 2 {
			d.tally.Of(rerun).Add(float64(d.now()-q.Runs[q.Stays[n.stays[0]].Run].Start) / 1000)
		}
	case !n.timed:
	case p.Stage == voter.Refused && !refusal.Code.Temporary():
		d.tally.Counts[figures.Stranded]++
	}
}
