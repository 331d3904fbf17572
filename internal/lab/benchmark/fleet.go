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
	"referendum/internal/base/self"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/proc"
	"referendum/internal/officials/setup"
)

// The offices. The town is under test. The village is there to hold up the total.
const (
	town = iota
	province
	region
	top
	village
	offices

	replicas = 3

	// patience ends a benchmark in which something is stuck.
	patience = 2 * time.Minute
)

// shape holds the flags that every benchmark has.
type shape struct {
	Cores int    `default:"1" help:"Cores of each replica of the town. They are the last of those that this process may use."`
	Dir   string `type:"path" help:"Keep the disks and the town's profiles in this new directory."`
}

// A fleet is the processes of all the offices.
type fleet struct {
	*federationtest.Federation
	dir      string
	keep     bool
	cores    [offices][replicas][]int // none means any
	children [offices][replicas]*proc.Child
	ahead    time.Duration // of the replicas' clocks

	client *remote.Client
}

// startFleet starts every office, with so many voters on the town's roll, and so many questions.
func startFleet(ctx context.Context, s shape, voters, questions int) (_ *fleet, err error) {
	if s.Cores < 1 || voters < 1 || voters > federation.MaxRoll || questions < 1 || questions > federation.MaxLanes {
		return nil, errors.New("want a core or more, and voters and questions that fit an office")
	}
	f := &fleet{dir: s.Dir, keep: s.Dir != ""}
	if f.keep {
		err = os.Mkdir(f.dir, 0o700)
	} else {
		f.dir, err = os.MkdirTemp("", "benchmark")
	}
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			f.close()
		}
	}()
	if f.cores[town], err = lastCores(s.Cores); err != nil {
		return nil, err
	}
	if err := f.freeze(voters, questions); err != nil {
		return nil, err
	}
	return f, f.restartOffices(ctx, town, province, region, top, village)
}

// lastCores shares out the last cores. With too few, replicas get the same ones.
func lastCores(each int) (cores [replicas][]int, err error) {
	all, err := self.Cores()
	if err != nil || len(all) == 0 {
		return cores, err
	}
	for i := range replicas * each {
		cores[i/each] = append(cores[i/each], all[len(all)-1-i%len(all)])
	}
	return cores, nil
}

// freeze makes the manifest and the replicas' directories.
func (f *fleet) freeze(voters, questions int) error {
	listeners, err := listenLocally(offices * replicas)
	if err != nil {
		return err
	}
	referenda, opens := make([]federation.DraftReferendum, questions), time.Now()
	for i := range referenda {
		referenda[i] = federation.DraftReferendum{ID: fmt.Sprint("question-", i), Opens: opens, Closes: opens.Add(24 * time.Hour)}
	}
	f.Federation = federationtest.New(federationtest.Spec{
		Offices: []federationtest.Office{
			town: {ID: "TOWN", Parent: "PROVINCE", Voters: voters}, province: {ID: "PROVINCE", Parent: "REGION"},
			region: {ID: "REGION", Parent: "TOP"}, top: {ID: "TOP"}, village: {ID: "VILLAGE", Parent: "TOP", Voters: 1},
		},
		Referenda: referenda,
		Address:   func(id federation.ReplicaID) string { return listeners[id.Office*replicas+id.Replica].Addr().String() },
	})
	f.client = remote.NewClient(f.Manifest, remote.ClientConfig{Patience: patience})
	for n, listener := range listeners {
		office, i := n/replicas, n%replicas
		_, err := setup.Write(f.replicaDir(office, i), setup.Contents{Manifest: f.Manifest, Secrets: f.Secrets[office][i], Roll: f.Rolls[office]})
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

func (f *fleet) replicaDir(office, replica int) string {
	return filepath.Join(f.dir, fmt.Sprint(f.Manifest.Offices[office].ID, "-", replica))
}

// restart kills a replica if it runs, and starts it.
func (f *fleet) restart(office, replica int) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	child := &f.children[office][replica]
	if *child != nil {
		(*child).Kill()
	}
	*child, err = proc.Start(proc.Command{Args: []string{program, "replica"}, Stdout: os.Stdout, Stderr: os.Stderr, Cores: f.cores[office][replica]})
	if err != nil {
		return err
	}
	return (*child).Tell(replicaOrders{f.replicaDir(office, replica), f.ahead})
}

// restartOffices restarts all the replicas of some offices, and waits for them.
func (f *fleet) restartOffices(ctx context.Context, which ...int) (err error) {
	for _, office := range which {
		for i := range replicas {
			err = errors.Join(err, f.restart(office, i))
		}
	}
	for _, office := range which {
		if err == nil {
			err = f.settle(ctx, office)
		}
	}
	return err
}

// settle waits until an office's replicas are ready and have applied the same entries.
func (f *fleet) settle(ctx context.Context, office int) error {
	return poll(ctx, func() error {
		var first api.Status
		for i := range replicas {
			status, err := f.client.Status(ctx, federation.ReplicaID{Office: office, Replica: i})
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

// A cost is what a job took of the replicas.
type cost struct {
	elapsed time.Duration
	cpu     [offices][replicas]time.Duration
}

// of returns the CPU of all the replicas of an office.
func (c cost) of(office int) (sum time.Duration) {
	for _, cpu := range c.cpu[office] {
		sum += cpu
	}
	return sum
}

// measure runs a job. If the directory is kept, so are the town's profiles.
func (f *fleet) measure(name string, job func() error) (c cost, err error) {
	if f.keep {
		defer f.profile(name)()
	}
	// lap leaves each replica's CPU so far, less what the call before left.
	lap := func() {
		for office, children := range f.children {
			for i, child := range children {
				c.cpu[office][i] = child.Usage().CPU - c.cpu[office][i]
			}
		}
	}
	lap()
	start := time.Now()
	if err := job(); err != nil {
		return c, fmt.Errorf("%s: %w", name, err)
	}
	c.elapsed = time.Since(start)
	lap()
	return c, nil
}

func (f *fleet) profile(name string) (stop func()) {
	for i, child := range f.children[town] {
		_ = child.Tell(filepath.Join(f.dir, fmt.Sprint(name, "-", i))) // if it is gone, the job fails
	}
	return func() {
		for _, child := range f.children[town] {
			_ = child.Tell("")
		}
		time.Sleep(time.Second) // for the files to be written, before anything kills a replica
	}
}

func (f *fleet) kill(office int) {
	for _, child := range f.children[office] {
		if child != nil {
			child.Kill()
		}
	}
}

func (f *fleet) close() {
	for office := range offices {
		f.kill(office)
	}
	if f.client != nil {
		f.client.Close()
	}
	if !f.keep {
		_ = os.RemoveAll(f.dir) // it is a temporary directory
	}
}
