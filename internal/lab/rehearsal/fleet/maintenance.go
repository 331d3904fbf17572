package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/officials/preflight"
)

// operatorsPatience is how long an operator waits until it is safe to stop a replica, or for one to end.
const operatorsPatience = time.Minute

// maintain plays the operators and officials, who do one planned thing after another. None of it is to
// harm a voter, so its record names no replica as struck, and it excuses nothing.
func (f *Fleet) maintain(ctx context.Context, done func(history.Fault)) {
	s := f.Plan.Scenario
	for number, event := range s.Faults {
		if !event.Do.IsMaintenance() {
			continue
		}
		f.Clock.Await(ctx.Done(), event.At)
		began := f.Clock.Now()
		if err := f.carryOut(ctx, number); err != nil {
			f.Problem(fmt.Errorf("%s, at %g s: %w", event.Do, event.At, err))
			return
		}
		for _, office := range s.Targets(number) {
			done(history.Fault{Number: number, Do: event.Do, Office: office, From: began, To: f.Clock.Now()})
		}
	}
}

func (f *Fleet) carryOut(ctx context.Context, number int) error {
	if len(f.Plan.Hosts) > 1 {
		return errors.New("it can be rehearsed only on one machine")
	}
	if ctx.Err() != nil {
		return errors.New("the rehearsal ended first")
	}
	switch offices := f.Plan.Scenario.Targets(number); f.Plan.Scenario.Faults[number].Do {
	case scenario.Upgrade:
		return f.restartInTurn(ctx, offices, cmp.Or(f.UpgradeTo, f.Program[0]))
	case scenario.Downgrade:
		return f.restartInTurn(ctx, offices, f.Program[0])
	case scenario.ReplaceKey:
		return f.amendInTurn(ctx, number, f.replaceKey)
	case scenario.Move:
		return f.amendInTurn(ctx, number, f.move)
	default:
		return f.replaceOfficials(ctx, offices)
	}
}

// restartInTurn puts some offices on a binary. The replicas of one number go together, as those of one host would.
func (f *Fleet) restartInTurn(ctx context.Context, offices []int, binary string) error {
	numbered := func(number int) (ids []federation.ReplicaID) {
		for _, office := range offices {
			ids = append(ids, federation.ReplicaID{Office: office, Replica: number})
		}
		return ids
	}
	for number := range f.Plan.Scenario.Replicas {
		if err := f.awaitSafeStop(ctx, numbered(number)...); err != nil {
			return err
		}
		var restarting errgroup.Group
		for _, id := range numbered(number) {
			r := f.replicas[id]
			restarting.Go(func() error {
				return r.restartAfter(func() error {
					r.command.Args = slices.Concat([]string{binary}, r.command.Args[1:])
					return nil
				})
			})
		}
		if err := restarting.Wait(); err != nil {
			return err
		}
	}
	return f.awaitSafeStop(ctx, numbered(0)...) // which shows that the last are back
}

func (f *Fleet) awaitSafeStop(ctx context.Context, ids ...federation.ReplicaID) error {
	objections, err := preflight.AwaitStop(ctx, f.Manifest, ids, f.client.Status, operatorsPatience)
	if err == nil && len(objections) > 0 {
		err = fmt.Errorf("it never became safe to stop a replica: %s", strings.Join(objections, "; "))
	}
	return err
}

// restartAfter stops the process in good order, makes a change, and starts another.
func (r *replica) restartAfter(change func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if child := r.child; child != nil && !r.paused {
		r.earlier.PeakRSS = max(r.earlier.PeakRSS, child.Usage().PeakRSS)
		if child.Stop(operatorsPatience); !child.Wait().Success() {
			return fmt.Errorf("replica %s did not stop in good order (%v); see %s", r.name, child.Wait(), r.logFile())
		}
	}
	r.kill()
	if err := change(); err != nil {
		return err
	}
	return r.settle()
}
