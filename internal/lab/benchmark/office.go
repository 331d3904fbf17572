package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/proc"
	"referendum/internal/officials/setup"
	"referendum/record"
)

const (
	// The office under test has index 0. Its parent's replicas are its relays.
	municipal, parent = 0, 1
	replicas          = 3

	// patience ends a benchmark in which something is stuck.
	patience = 2 * time.Minute
)

// shape holds the flags that every benchmark has.
type shape struct {
	Referenda int    `default:"8" help:"Referenda that each voter votes in. One shuffle serves them all, so more makes the set-up shorter."`
	Cores     int    `default:"1" help:"Cores of each replica. They are the last of those that this process may use."`
	Dir       string `type:"path" help:"Keep the disks, profiles and archive in this new directory."`
}

// An office is the three processes under test, and all that talks to them.
type office struct {
	*federationtest.Federation
	dir      string
	keep     bool
	cores    [replicas][]int
	children [replicas]*proc.Child
	ahead    time.Duration // of the replicas' clocks

	relay  *relay
	client *remote.Client
	joined int // voters taken from the roll so far
	jobs   int // measured so far
}

// startOffice starts an office whose roll is large enough for so many ballots.
func startOffice(ctx context.Context, s shape, ballots int) (_ *office, err error) {
	if s.Referenda < 1 || s.Referenda > federation.MaxLanes || s.Cores < 1 || ballots < 1 || ballots/s.Referenda > federation.MaxRoll/2 {
		return nil, fmt.Errorf("want 1 to %d referenda, a core or more, and ballots that fit a roll", federation.MaxLanes)
	}
	o := &office{dir: s.Dir, keep: s.Dir != ""}
	if o.keep {
		err = os.Mkdir(o.dir, 0o700)
	} else {
		o.dir, err = os.MkdirTemp("", "benchmark")
	}
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			o.close()
		}
	}()
	if o.cores, err = lastCores(s.Cores); err != nil {
		return nil, err
	}
	if err := o.freeze(s, ballots/s.Referenda+spareVoters); err != nil {
		return nil, err
	}
	return o, o.restart(ctx, 0, 1, 2)
}

// lastCores shares out the last cores. With too few, replicas get the same ones.
func lastCores(each int) (cores [replicas][]int, err error) {
	all, err := proc.Cores()
	if err != nil || len(all) == 0 {
		return cores, err
	}
	for i := range replicas * each {
		cores[i/each] = append(cores[i/each], all[len(all)-1-i%len(all)])
	}
	return cores, nil
}

// freeze makes the manifest, the relays and the replicas' directories.
func (o *office) freeze(s shape, voters int) error {
	listeners, err := listenLocally(2 * replicas)
	if err != nil {
		return err
	}
	spec := federationtest.Flat(voters)
	spec.Mixing = mixing
	spec.Address = func(id federation.ReplicaID) string { return listeners[id.Office*replicas+id.Replica].Addr().String() }
	for i := range s.Referenda {
		spec.Referenda = append(spec.Referenda, federation.DraftReferendum{
			ID: fmt.Sprint("r", i), District: spec.Offices[municipal].ID, Opens: time.Now(), Closes: time.Now().Add(24 * time.Hour),
		})
	}
	o.Federation = federationtest.New(spec)
	o.client = remote.NewClient(o.Manifest, remote.ClientConfig{Patience: patience})
	if o.relay, err = startRelay(o.Federation, listeners[replicas:]); err != nil {
		return err
	}
	for i, listener := range listeners[:replicas] {
		_, err := setup.Write(o.path("replica", i), setup.Contents{Manifest: o.Manifest, Secrets: o.Secrets[municipal][i], Roll: o.Rolls[municipal]})
		if err = errors.Join(err, listener.Close()); err != nil { // the port is the replica's from now on
			return err
		}
	}
	return nil
}

// listenLocally takes an address of its own, so that no other connection takes a
// port while its replica is down.
func listenLocally(n int) (listeners []net.Listener, err error) {
	address := net.JoinHostPort(plan.Local().Name, "0")
	for range n {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return nil, err
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

func (o *office) path(name ...any) string { return filepath.Join(o.dir, fmt.Sprint(name...)) }

// restart kills the given replicas if they run, starts them, and waits until all
// three are ready and have applied the same entries.
func (o *office) restart(ctx context.Context, which ...int) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	o.kill(which...)
	for _, i := range which {
		if o.children[i], err = proc.Start(proc.Command{Args: []string{program, "replica"}, Stdout: os.Stdout, Stderr: os.Stderr, Cores: o.cores[i]}); err != nil {
			return err
		}
		if err := o.children[i].Tell(replicaOrders{o.path("replica", i), o.ahead}); err != nil {
			return err
		}
	}
	return o.settle(ctx)
}

func (o *office) kill(which ...int) {
	for _, i := range which {
		if o.children[i] != nil {
			o.children[i].Kill()
		}
	}
}

// settle waits until no replica has work left, so that none is missed or counted
// toward the next measurement.
func (o *office) settle(ctx context.Context) error {
	return poll(ctx, func() error {
		var first api.Status
		for i := range replicas {
			status, err := o.client.Status(ctx, federation.ReplicaID{Office: municipal, Replica: i})
			if i == 0 {
				first = status
			}
			if err != nil {
				return err
			}
			if !status.Ready || status.Leader < 0 || status.Applied == 0 || status.Applied != first.Applied {
				return fmt.Errorf("replica %d has not caught up: %+v", i, status)
			}
		}
		return nil
	})
}

// poll returns nil once check does, or check's last error when patience ends.
func poll(ctx context.Context, check func() error) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		if err := check(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// seal restarts the office with its clocks set so that every referendum closes
// after lead. It returns the seals, and how long after the close the last came.
func (o *office) seal(ctx context.Context, lead time.Duration) ([]*record.SignedSeal, time.Duration, error) {
	closes := time.Now().Add(lead)
	o.ahead = o.Manifest.Referenda[0].Closes.Sub(closes)
	if err := o.restart(ctx, 0, 1, 2); err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, lead+patience)
	defer cancel()
	var seals []*record.SignedSeal
	for referendum := range o.Manifest.Referenda {
		seal, err := o.client.WaitSeal(ctx, municipal, referendum)
		if err != nil {
			return nil, 0, fmt.Errorf("waiting for a seal: %w", err)
		}
		seals = append(seals, seal)
	}
	return seals, time.Since(closes), nil
}

// A cost is what a job took of the replicas.
type cost struct {
	elapsed time.Duration
	cpu     [replicas]time.Duration
}

func (c cost) total() time.Duration { return c.cpu[0] + c.cpu[1] + c.cpu[2] }

// microseconds returns the CPU of all replicas for each of n things.
func (c cost) microseconds(n int) float64 { return c.total().Seconds() * 1e6 / float64(n) }

// measure runs a job. If the directory is kept, so are each replica's profiles.
func (o *office) measure(ctx context.Context, name string, job func() error) (c cost, err error) {
	if o.jobs++; o.keep {
		defer o.profile(fmt.Sprintf("%02d-%s", o.jobs, name))()
	}
	for i, child := range o.children {
		c.cpu[i] = -child.Usage().CPU
	}
	start := time.Now()
	if err := job(); err != nil {
		return c, fmt.Errorf("%s: %w", name, err)
	}
	c.elapsed = time.Since(start)
	err = o.settle(ctx)
	for i, child := range o.children {
		c.cpu[i] += child.Usage().CPU
	}
	return c, err
}

func (o *office) profile(name string) (stop func()) {
	for i, child := range o.children {
		_ = child.Tell(o.path(name, "-", i)) // if it is gone, the job fails
	}
	return func() {
		for _, child := range o.children {
			_ = child.Tell("")
		}
		time.Sleep(time.Second) // for the files to be written, before anything kills a replica
	}
}

// peakMB returns the most memory that any replica has held since it started.
func (o *office) peakMB() (peak int64) {
	for _, child := range o.children {
		peak = max(peak, child.Usage().PeakRSS/1e6)
	}
	return peak
}

func (o *office) stop() {
	for _, child := range o.children {
		if child != nil {
			child.Stop(5 * time.Second)
		}
	}
}

func (o *office) close() {
	o.stop()
	if o.relay != nil {
		o.relay.close()
		o.client.Close()
	}
	if !o.keep {
		_ = os.RemoveAll(o.dir) // it is a temporary directory
	}
}
