// Package stage sets up one machine's part of a scenario's federation: the
// rolls, the manifest, and replicas that are ready when voting opens.
package stage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/lab/rehearsal/fleet"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/narrow"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/scenario"
)

// Config says what to set up.
type Config struct {
	Scenario *scenario.Scenario
	Dir      Dir
	Cluster  *Cluster // nil for this machine alone
	// Pins gives each replica of an office, by its id, that many cores of its own.
	Pins map[string]int
	// StockTime is how long the simulated voters get to make their ballots before the vote. If it is zero,
	// a machine that is alone makes a guess. It stays zero for a small crowd, which makes them as it comes.
	StockTime time.Duration
	fleet.Options
}

// A Cluster is what the machines of one rehearsal are each told.
type Cluster struct {
	Hosts []plan.Host
	Index int // this machine's place in Hosts
	Opens time.Time
	Roots *plan.Roots // without them, every machine makes every roll
}

// A Stage is one machine's running replicas.
type Stage struct {
	Config
	Plan     *plan.Plan
	Machine  int
	Manifest *federation.Manifest
	Opens    time.Time
	Clock    history.Clock
	Fleet    *fleet.Fleet
	// Resumed says that the machine had started this very rehearsal before, and
	// that its replicas go on from their disks.
	Resumed bool
	// SpareCores are those that no replica is pinned to, or nil if none is pinned.
	SpareCores []int
	// Narrow has the links whose packets are limited.
	Narrow []narrow.Link

	lock   *flock.Flock
	pinned map[federation.ReplicaID][]int
}

// Set sets the stage. It returns shortly before voting opens, or on one of
// several machines as soon as its own replicas have started.
func Set(ctx context.Context, c Config) (_ *Stage, err error) {
	s := &Stage{Config: c}
	hosts := []plan.Host{plan.Local()}
	if c.Cluster != nil {
		hosts, s.Machine = c.Cluster.Hosts, c.Cluster.Index
	}
	if s.Machine < 0 || s.Machine >= len(hosts) {
		return nil, fmt.Errorf("the index is %d, and the host list has machines 0 to %d", s.Machine, len(hosts)-1)
	}
	if s.Plan, err = plan.New(c.Scenario, hosts); err != nil {
		return nil, err
	}
	if err := s.pin(); err != nil {
		return nil, err
	}
	if s.lock, err = c.Dir.lock(); err != nil {
		return nil, err
	}
	if c.Cluster != nil {
		err = s.join(ctx)
	} else {
		err = s.standAlone(ctx)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close stops the replicas, and returns once they are gone.
func (s *Stage) Close() {
	if s.Fleet != nil {
		s.Fleet.Stop()
	}
	_ = s.lock.Unlock() // it ends with the process in any case
}

func everyOffice(int) bool { return true }

// standAlone chooses when voting opens. The manifest fixes that time before any
// replica can start, so it is a guess, and after too short a one all starts over.
func (s *Stage) standAlone(ctx context.Context) error {
	const (
		perReplica = 60 * time.Millisecond  // of one core
		perOffice  = 400 * time.Microsecond // more, since each replica checks the whole manifest
		forVoters  = 500 * time.Millisecond // to start their processes
		attempts   = 6
	)
	roots, err := s.Dir.writeRolls(ctx, s.Scenario, everyOffice)
	if err != nil {
		return err
	}
	each := perReplica + perOffice*time.Duration(len(s.Scenario.Offices))
	allowed := 1500*time.Millisecond + each*time.Duration(len(s.Plan.Replicas(0))/runtime.GOMAXPROCS(0))
	s.StockTime = cmp.Or(s.StockTime, s.guessStockTime())
	for attempt := 1; ; attempt++ {
		ready := time.Now().Add(allowed)
		err := s.freeze(roots, ready.Add(forVoters+s.StockTime+scenario.Duration(s.Scenario.Lead())))
		if err == nil {
			err = s.startBy(ctx, ready)
		}
		if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		if attempt == attempts {
			return fmt.Errorf("the replicas were not ready within %v; see their logs in %s: %w", allowed, s.Dir.path(replicasName), err)
		}
		s.Fleet.Stop()
		allowed *= 2
	}
}

func (s *Stage) guessStockTime() time.Duration {
	const (
		perBallot = 2500 * time.Microsecond // of one core, for its two drafts; a busy one takes 1.5 ms
		perOption = 150 * time.Microsecond  // more, beyond two
		forKeys   = 2 * time.Second
		few       = 20_000
		longest   = time.Minute
	)
	ballots, work := 0, time.Duration(0)
	for office, arrivals := range s.Plan.Schedule {
		for _, referendum := range s.Scenario.Offices[office].Referenda {
			each := perBallot + perOption*time.Duration(len(s.Scenario.Referenda[referendum].Options.Names)-2)
			ballots, work = ballots+len(arrivals), work+time.Duration(len(arrivals))*each
		}
	}
	if ballots < few {
		return 0
	}
	return min(forKeys+work/time.Duration(runtime.GOMAXPROCS(0)), longest)
}

func (s *Stage) startBy(ctx context.Context, ready time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, ready)
	defer cancel()
	if err := s.layOut(); err != nil {
		return err
	}
	if err := s.start(ctx); err != nil {
		return err
	}
	return s.Fleet.AwaitReady(ctx)
}

// join starts this machine's part of a rehearsal on several.
func (s *Stage) join(ctx context.Context) error {
	own := s.Plan.Replicas(s.Machine)
	hosted := func(office int) bool {
		return slices.ContainsFunc(own, func(id federation.ReplicaID) bool { return id.Office == office })
	}
	roots := s.Cluster.Roots
	if roots == nil {
		all, err := Prepare(ctx, s.Scenario)
		if err != nil {
			return err
		}
		roots = &all
	}
	if err := s.freeze(*roots, s.Cluster.Opens); err != nil {
		return err
	}
	// The manifest is written last, so a directory that holds it has its rolls.
	if s.Resumed = s.Dir.holds(s.Manifest); !s.Resumed {
		if err := s.Dir.remove(manifestName); err != nil {
			return err
		}
		if _, err := s.Dir.writeRolls(ctx, s.Scenario, hosted); err != nil {
			return err
		}
		if err := s.layOut(); err != nil {
			return err
		}
	}
	return s.start(ctx)
}

func (s *Stage) freeze(roots plan.Roots, opens time.Time) (err error) {
	s.Opens = opens.Truncate(time.Millisecond).UTC()
	s.Clock = history.NewClock(s.Opens)
	s.Manifest, err = s.Plan.Manifest(roots, s.Opens)
	return err
}

// layOut clears away an earlier rehearsal, and writes the manifest.
func (s *Stage) layOut() error {
	if err := s.Dir.remove(manifestName, replicasName, historyName); err != nil {
		return err
	}
	return durable.WriteFile(s.Dir.ManifestFile(), 0o644, s.Manifest.Encode())
}

func (s *Stage) start(ctx context.Context) error {
	sources, err := s.limitPackets(ctx)
	if err != nil {
		return err
	}
	s.Fleet, err = fleet.Start(ctx, fleet.Config{
		Options: s.Options, Plan: s.Plan, Machine: s.Machine, Manifest: s.Manifest, Clock: s.Clock,
		Dir: s.Dir.path(replicasName), ManifestFile: s.Dir.ManifestFile(),
		RollFile: func(office int) string { return s.Dir.path(rollsName, s.Scenario.Offices[office].ID) },
		Cores:    s.coresOf, Sources: sources,
	})
	return err
}
