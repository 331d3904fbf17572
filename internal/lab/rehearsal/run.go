package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"referendum/api/remote"
	"referendum/internal/lab/rehearsal/check"
	"referendum/internal/lab/rehearsal/crowd"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/proc"
	"referendum/internal/lab/rehearsal/report"
	"referendum/internal/lab/rehearsal/stage"
	"referendum/internal/lab/rehearsal/timeline"
	"referendum/record"
	"referendum/sig"
)

// Times, in seconds.
const (
	// timeLimit is how long a run may take to end once no office can be serving its line.
	timeLimit = 120
	// lastWords is how long a rehearsal waits for the total of a district that has been recorded as failed.
	lastWords = 5
	// lateHeal is how far off a heal may be for the run to wait for it, so that
	// it can see what a replica says once it is back.
	lateHeal = 10
	// noticedStep is the least change of the machine's clock that the report mentions.
	noticedStep = 0.1
)

// A run is one machine's part of a rehearsal.
type run struct {
	*stage.Stage
	options Options
	client  *remote.Client
	checker *check.Checker
	history *history.Writer
	voters  []*crowd.Process
	callOff context.CancelCauseFunc
	began   time.Time
	atFirst timeline.Sample // the machine's accounts at that time
	// auditors has a place for each request for proofs that may be under way.
	auditors chan struct{}
	// votersIn counts each referendum's voters, on this machine and on all.
	votersIn []struct{ here, everywhere int }

	mu        sync.Mutex
	partial   *report.Partial
	stories   map[int][]*figures.Story // by office
	witnesses []*check.Witness
	answers   []history.Answer
	faults    map[int][]history.Fault            // by office
	totals    map[int]*record.SignedSeal         // by referendum
	sightings map[[32]byte]bool                  // by the seal's hash
	audited   map[check.Place]*record.SignedSeal // those that passed
}

func newRun(o Options) *run {
	return &run{
		began: time.Now(), atFirst: timeline.Take(proc.Usage{}),
		options: o, stories: map[int][]*figures.Story{}, faults: map[int][]history.Fault{},
		totals: map[int]*record.SignedSeal{}, sightings: map[[32]byte]bool{}, audited: map[check.Place]*record.SignedSeal{},
		partial: &report.Partial{
			Scenario: o.Scenario, Tally: figures.NewTally(), Queues: map[int]*figures.Queue{},
			Totals: map[check.Place]check.Total{},
		},
	}
}

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.options.Progress, format+"\n", args...) }

// update changes what the run has found.
func (r *run) update(change func(*report.Partial)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r.partial)
}

// problem records a reason why the run has not ended as it should.
func (r *run) problem(err error) {
	r.update(func(p *report.Partial) { p.Problems = append(p.Problems, err.Error()) })
}

func (r *run) violation(lines ...string) {
	r.update(func(p *report.Partial) { p.Violations = append(p.Violations, lines...) })
}

func (r *run) note(format string, args ...any) {
	r.update(func(p *report.Partial) { p.Notes = append(p.Notes, fmt.Sprintf(format, args...)) })
}

// play goes from the opening to the partial report. It fails only if it is
// interrupted or cannot start: what goes wrong later is in the report.
func (r *run) play(interrupted context.Context) (*report.Partial, error) {
	file, err := os.OpenFile(r.Dir.HistoryFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r.history = history.NewWriter(file)
	r.history.Write(history.Record{Start: r.startRecord()})
	r.client = remote.NewClient(r.Manifest, remote.ClientConfig{Official: true, Memo: sig.NewMemo(1 << 12)})
	defer r.client.Close()
	r.checker = check.New(r.Scenario, r.Manifest)
	r.shareAuditors()

	var background sync.WaitGroup
	defer background.Wait()
	ctx, stop := context.WithDeadline(interrupted, r.Clock.At(r.deadline()))
	defer stop()
	defer r.killVoters()
	if err := r.startVoters(); err != nil {
		return nil, err
	}
	background.Go(func() { r.Fleet.Play(ctx, r.faultBegun) })
	background.Go(func() { r.playStandstill(ctx) })
	background.Go(func() { r.hostRoom(ctx) })
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watching, stopWatching := context.WithCancel(interrupted)
	defer stopWatching()
	if r.options.Watch {
		watcher.Go(func() { r.watch(watching) })
	}

	var auditors sync.WaitGroup
	defer auditors.Wait()
	r.vote(ctx, func(total *record.SignedSeal) { auditors.Go(func() { r.fetchProofs(ctx, total) }) })
	r.awaitLateEvents(ctx)
	if interrupted.Err() != nil {
		return nil, interrupted.Err()
	}
	r.stopVoters(ctx)
	r.reviveCounted()
	auditors.Wait() // so that the audit has this process's CPU to itself
	logs := check.NewLogs()
	work := r.audit(ctx, interrupted, logs)
	r.update(func(p *report.Partial) { p.Audit = work })
	r.lookAgain(interrupted, logs)
	r.archive(interrupted)
	if interrupted.Err() != nil {
		return nil, interrupted.Err()
	}
	stop()
	background.Wait()
	if r.options.Watch {
		r.restart(interrupted, logs)
	}
	stopWatching()
	watcher.Wait()
	if err := errors.Join(r.history.Err(), file.Sync()); err != nil {
		r.problem(fmt.Errorf("writing the history: %w", err))
	}
	return r.conclude(logs), nil
}

// deadline leaves an office its overtime twice after the last event: once to
// serve its line, and once to wait for a relay that does not answer.
func (r *run) deadline() float64 {
	return r.Scenario.LastEvent() + 2*r.Scenario.Mixing.Overtime + timeLimit
}

func (r *run) startRecord() *history.Start {
	start := &history.Start{
		Version: history.Version, Manifest: r.Manifest.Hash[:], Opens: r.Opens, Seed: r.Scenario.Seed,
		Machine: r.Machine, Machines: len(r.Plan.Hosts),
	}
	for _, office := range r.Scenario.Offices {
		start.Offices = append(start.Offices, office.ID)
	}
	for _, q := range r.Scenario.Referenda {
		start.Referenda = append(start.Referenda, q.ID)
	}
	return start
}

// vote lasts from the first enquiry until every total is in, and keeps the replicas'
// accounts for just that time.
func (r *run) vote(ctx context.Context, published func(*record.SignedSeal)) {
	var following sync.WaitGroup
	defer following.Wait()
	voting, over := context.WithCancel(ctx)
	defer over()
	following.Go(func() { r.followAccounts(voting) })
	r.checkReady(ctx)
	r.Clock.Await(ctx.Done(), -r.Scenario.Lead())
	before := r.Fleet.Usage()
	r.Clock.Await(ctx.Done(), 0)
	if ctx.Err() != nil {
		return
	}
	r.say("Voting is open, and closes after %g s.", r.Scenario.LastClose())
	following.Go(func() { r.followLoad(voting) })
	r.awaitTotals(ctx, published)
	over()
	following.Wait()
	r.countPackets(context.WithoutCancel(ctx))
	if step := r.Clock.Step().Seconds(); math.Abs(step) > noticedStep {
		r.note("the clock of machine %d was set by %+.1f s during the vote, so its offices closed at another time than its voters and checks expected", r.Machine, step)
	}
	for id, after := range r.Fleet.Usage() {
		cost := report.ReplicaCost{Office: id.Office, Replica: id.Replica, CPU: after.CPU - before[id].CPU, PeakRSS: after.PeakRSS}
		r.update(func(p *report.Partial) { p.Replicas = append(p.Replicas, cost) })
	}
	r.readMetrics(ctx)
}

// checkReady notes a machine that is late. The others do not wait for it.
func (r *run) checkReady(ctx context.Context) {
	if r.Cluster == nil {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, r.Clock.At(-r.Scenario.Lead()))
	defer cancel()
	switch {
	case r.Resumed:
		r.note("machine %d was started again at %.1f s; its replicas' CPU counts from then", r.Machine, r.Clock.Now())
	case r.Fleet.AwaitReady(ctx) != nil:
		r.note("machine %d was not ready for the first voter", r.Machine)
	default:
		r.say("Ready, %.1f s before voting opens.", -r.Clock.Now())
	}
}

func (r *run) faultBegun(fault history.Fault) {
	r.history.Write(history.Record{Fault: &fault})
	r.update(func(p *report.Partial) {
		r.faults[fault.Office] = append(r.faults[fault.Office], fault)
		if r.Plan.Auditor(fault.Office) == r.Machine {
			p.Faults = append(p.Faults, fault)
		}
	})
}

// awaitLateEvents waits for the arrivals and faults that come after the totals.
func (r *run) awaitLateEvents(ctx context.Context) {
	last := r.Clock.Now()
	for _, arrivals := range r.Plan.Schedule {
		if len(arrivals) > 0 {
			last = max(last, arrivals[len(arrivals)-1].At)
		}
	}
	for _, fault := range r.Scenario.Faults {
		last = max(last, fault.At)
	}
	until := last
	for _, fault := range r.Scenario.Faults {
		if fault.For != nil && fault.At+*fault.For < last+lateHeal {
			until = max(until, fault.At+*fault.For+1) // and a second to start in
		}
	}
	r.Clock.Await(ctx.Done(), until)
}
