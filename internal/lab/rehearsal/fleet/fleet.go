// Package fleet runs one machine's replicas, each as a process of its own, and
// does to them what a scenario's faults say.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/proc"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/officials/setup"
)

// Config describes one machine's part of a federation.
type Config struct {
	Plan     *plan.Plan
	Machine  int
	Manifest *federation.Manifest
	Clock    history.Clock
	// Dir gets a directory and a log for each replica. Those that it has
	// already are started as they are.
	Dir          string
	ManifestFile string
	RollFile     func(office int) string
	// Cores returns the cores for a replica, or nil for any.
	Cores func(federation.ReplicaID) []int
	// Sources has the address from which a replica dials, if that matters.
	Sources map[federation.ReplicaID]netip.Addr
	Options
}

// Options are the choices of whoever asks for a Fleet.
type Options struct {
	// Program starts a child, given its role as one more argument.
	Program []string
	// UpgradeTo is the binary that an upgrade puts in place of the Program's. It may be empty.
	UpgradeTo string
	// Profiled names the replicas that write a CPU profile, as in "M0001/0".
	Profiled []string
	// Problem is told of anything that goes wrong unplanned. Calls overlap.
	Problem func(error)
}

// A Fleet is the replicas of one machine.
type Fleet struct {
	Config
	client    *remote.Client
	replicas  map[federation.ReplicaID]*replica
	startedAt float64
}

// Start lays out the machine's replicas and starts them. They must be stopped
// even if there is an error.
func Start(ctx context.Context, c Config) (*Fleet, error) {
	c.awaitPower(ctx)
	f := &Fleet{
		Config: c, client: remote.NewClient(c.Manifest, remote.ClientConfig{Official: true}),
		replicas: map[federation.ReplicaID]*replica{}, startedAt: c.Clock.Now(),
	}
	if err := os.MkdirAll(c.Dir, 0o750); err != nil {
		return f, err
	}
	if err := os.WriteFile(f.certificateFile(), plan.BrowserPEM(), 0o600); err != nil {
		return f, err
	}
	exposed, own := f.exposedOffices(), c.Plan.Replicas(c.Machine)
	for _, id := range own {
		f.replicas[id] = f.newReplica(id, exposed[id.Office])
		if len(own) > crowded {
			f.replicas[id].command.Env = []string{"GOMAXPROCS=" + strconv.Itoa(f.processorsFor(id.Office))}
		}
	}
	// Writing waits for the disk more than for a core.
	if err := f.each(ctx, 4*runtime.GOMAXPROCS(0), f.layOut); err != nil {
		return f, err
	}
	return f, f.each(ctx, runtime.GOMAXPROCS(0), (*replica).boot)
}

// crowded is the number of replicas on one machine above which each is told how many processors it may use.
// Otherwise Go starts about five threads more for each, and Linux often allows only 32,768 in all.
const crowded = 1000

func (f *Fleet) processorsFor(office int) int {
	const headroom = 3
	cores := runtime.GOMAXPROCS(0)
	return min(1+int(headroom*float64(cores)*f.Plan.ShareOfVoters(office)), cores)
}

func (f *Fleet) certificateFile() string { return filepath.Join(f.Dir, "browsers.pem") }

func (f *Fleet) newReplica(id federation.ReplicaID, exposed bool) *replica {
	name := f.Manifest.ReplicaName(id)
	dir := filepath.Join(f.Dir, f.Manifest.Offices[id.Office].ID+"."+strconv.Itoa(id.Replica))
	var colleagues []string
	for _, colleague := range f.Manifest.Offices[id.Office].Servers() {
		colleagues = append(colleagues, colleague.Address)
	}
	links := f.Plan.Scenario.Links
	return &replica{
		id: id, name: name, problem: f.Problem, profiled: slices.Contains(f.Profiled, name),
		command: proc.Command{Args: append(slices.Clone(f.Program), Role), Cores: f.Cores(id)},
		orders: orders{
			Dir: dir, Listen: f.Plan.Hosts[f.Machine].Listen(f.Manifest.Replica(id).Address),
			Certificate: f.certificateFile(), Exposed: exposed, Colleagues: colleagues, Source: f.Sources[id],
			Near: scenario.Duration(links.Office / 1000), Far: scenario.Duration(links.Federation / 1000),
		},
	}
}

func (f *Fleet) each(ctx context.Context, atOnce int, do func(*replica) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, r := range f.replicas {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := do(r); err != nil {
				return fmt.Errorf("replica %s: %w", r.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (f *Fleet) layOut(r *replica) error {
	if _, err := os.Stat(r.orders.Dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return f.writeDir(r, f.startedAt > 0) // after the opening, a replica without a disk may have had one before
}

func (f *Fleet) writeDir(r *replica, replacement bool) error {
	office := &f.Manifest.Offices[r.id.Office]
	contents := setup.Contents{Manifest: f.Manifest, ManifestFile: f.ManifestFile, Secrets: plan.Secrets(office.ID, r.id.Replica)}
	if f.Manifest.IsDoor(r.id) {
		contents.Secrets = federation.Secrets{Key: contents.Secrets.Key}
	}
	if office.Municipal() {
		contents.RollFile = f.RollFile(r.id.Office)
	}
	contents.Replacement = replacement
	_, err := setup.Write(r.orders.Dir, contents)
	return err
}

// AwaitReady waits until every replica is ready and knows its leader.
func (f *Fleet) AwaitReady(ctx context.Context) error {
	defer f.client.Close()
	return f.each(ctx, 4*runtime.GOMAXPROCS(0), func(r *replica) error {
		for {
			status, err := f.client.Status(ctx, r.id)
			if err == nil && status.Ready && status.Leader >= 0 {
				return nil
			}
			if err := r.crash(); err != nil {
				return err
			}
			if !f.Clock.Await(ctx.Done(), f.Clock.Now()+0.05) {
				return ctx.Err()
			}
		}
	})
}

// Usage returns what each replica has taken, over all its starts.
func (f *Fleet) Usage() map[federation.ReplicaID]proc.Usage {
	usage := map[federation.ReplicaID]proc.Usage{}
	for id, r := range f.replicas {
		usage[id] = r.usage((*proc.Child).Usage)
	}
	return usage
}

// Times returns the CPU time of all replicas together.
func (f *Fleet) Times() (all proc.Usage) {
	for _, r := range f.replicas {
		all = all.Then(r.usage((*proc.Child).Times))
	}
	return all
}

// Restart ends every fault, kills each replica and starts it again from its disk.
func (f *Fleet) Restart() {
	for _, r := range f.replicas {
		f.check(r, r.restart())
	}
}

// Logs returns what the replicas of each office have logged.
func (f *Fleet) Logs() (map[int][]string, error) {
	logs := map[int][]string{}
	for id, r := range f.replicas {
		text, err := os.ReadFile(r.logFile())
		if err != nil {
			return nil, err
		}
		logs[id.Office] = append(logs[id.Office], string(text))
	}
	return logs, nil
}

// stopGrace lets a replica close its files and write its profile.
const stopGrace = 3 * time.Second

// Stop ends every process, and returns once they are gone.
func (f *Fleet) Stop() {
	var stopping sync.WaitGroup
	for _, r := range f.replicas {
		stopping.Go(r.stop)
	}
	stopping.Wait()
	f.client.Close()
}
