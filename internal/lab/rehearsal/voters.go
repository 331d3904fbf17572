package rehearsal

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"referendum/internal/lab/rehearsal/crowd"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/report"
	"referendum/internal/timing"
)

func (r *run) startVoters() error {
	processes := r.Plan.Processes(r.Machine)
	if r.Resumed && r.Clock.Now() > 0 && len(processes) > 0 {
		r.problem(fmt.Errorf("machine %d was started again, and what its voters saw is lost", r.Machine))
		return nil
	}
	for i, parties := range processes {
		orders := crowd.Orders{Scenario: r.options.Scenario, ManifestFile: r.Dir.ManifestFile(), Opens: r.Opens, Parties: parties}
		if i == 0 && slices.Contains(r.options.Profiled, ProfileVoters) {
			orders.CPUProfile = filepath.Join(string(r.Dir), "voters.pprof")
		}
		process, err := crowd.Start(r.options.Program, r.SpareCores, len(processes) == 1 && !r.Scenario.Contended, orders, r.hear)
		if err != nil {
			return err
		}
		r.voters = append(r.voters, process)
	}
	return nil
}

// hear takes one record from a process of voters.
func (r *run) hear(heard history.Record, line []byte) {
	if heard.Stock != nil {
		r.fellShort(*heard.Stock)
		return
	}
	r.history.WriteLine(line)
	if v := heard.Voter; v != nil {
		story, witness := figures.Tell(r.Scenario, v), r.checker.Testify(v)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.stories[v.Office], r.witnesses = append(r.stories[v.Office], story), append(r.witnesses, witness)
	}
}

// stopVoters gives up on those who still have no answer, such as the voters of
// an office that never came back.
func (r *run) stopVoters(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		r.awaitSilence(ctx)
		cancel()
	}()
	var stopping sync.WaitGroup
	for _, process := range r.voters {
		stopping.Go(func() {
			select {
			case <-process.Done():
			case <-ctx.Done():
			}
			cpu, err := process.Stop()
			r.update(func(p *report.Partial) { p.GeneratorCPU += cpu })
			if err != nil {
				r.problem(err)
			}
		})
	}
	stopping.Wait()
}

// awaitSilence returns once no visit has ended for a while. An overloaded office
// can need far longer than that to refuse its whole backlog, and a voter whom it
// turned away may rightly pause for a quarter more than timing.MostBackOff.
func (r *run) awaitSilence(ctx context.Context) {
	silence := (timing.MostBackOff*5/4 + timing.RetryAfter).Seconds()
	for {
		before := r.heard()
		r.Clock.Await(ctx.Done(), r.Clock.Now()+silence)
		if r.heard() == before {
			return
		}
	}
}

func (r *run) heard() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.witnesses)
}

func (r *run) killVoters() {
	for _, process := range r.voters {
		process.Kill()
	}
}
