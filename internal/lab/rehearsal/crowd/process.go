package crowd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/proc"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/internal/officials/setup"
)

// Role is the argument by which a child knows that it is to call [Serve].
const Role = "voters"

// stopGrace lets a process record the voters that it abandons.
const stopGrace = 20 * time.Second

// Orders are all that a process of voters is told.
type Orders struct {
	Scenario     scenario.Source
	ManifestFile string
	Opens        time.Time
	Parties      []plan.Party
	CPUProfile   string // a file to write, if any
}

// Serve runs the voters that stdin describes and writes their history to
// stdout, until they have finished or stdin ends.
func Serve(ctx context.Context, stdin io.Reader, stdout io.Writer) error {
	var o Orders
	input, err := proc.Hear(stdin, &o)
	if err != nil {
		return err
	}
	s, err := o.Scenario.Load()
	if err != nil {
		return err
	}
	m, err := setup.ReadManifest(o.ManifestFile)
	if err != nil {
		return err
	}
	defer tune()()
	if o.CPUProfile != "" {
		profile, err := os.Create(o.CPUProfile)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	to := history.NewWriter(stdout)
	New(s, m, history.NewClock(o.Opens), to).Run(proc.Follow(ctx, input, func(struct{}) {}), o.Parties)
	return to.Err()
}

// A Process is a child that runs voters.
type Process struct {
	child *proc.Child
	done  chan struct{}
	err   error
}

// Start starts a process of voters on the given cores, or on any. It calls each
// with every record of their history, as [history.Read] does.
//
// A machine's only such process gets its own share of the cores. It stands for thousands of
// phones, and the kernel would treat it like any one of dozens of replicas.
func Start(program []string, cores []int, only bool, o Orders, each func(history.Record, []byte)) (*Process, error) {
	records, stdout, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer stdout.Close()
	child, err := proc.Start(proc.Command{
		Args: append(slices.Clone(program), Role), Env: []string{"GODEBUG=" + keepStacks + "," + os.Getenv("GODEBUG")},
		Stdout: stdout, Stderr: os.Stderr, Cores: cores, OwnShare: only,
	})
	if err != nil {
		return nil, errors.Join(err, records.Close())
	}
	p := &Process{child: child, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		p.err = errors.Join(child.Tell(o), history.Read(records, each), records.Close())
		if state := child.Wait(); !state.Success() {
			p.err = errors.Join(p.err, fmt.Errorf("a process of voters failed (%v), so the figures lack some of its voters", state))
		}
	}()
	return p, nil
}

// Done is closed once every voter has finished and been recorded.
func (p *Process) Done() <-chan struct{} { return p.done }

// Stop abandons the voters who are left, and returns the CPU time of all.
func (p *Process) Stop() (time.Duration, error) {
	p.child.Stop(stopGrace)
	<-p.done
	return p.child.Usage().CPU, p.err
}

// SetPaused stops the voters where they are, or lets them go on.
func (p *Process) SetPaused(paused bool) error {
	if err := p.child.SetPaused(paused); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// Kill ends the process at once.
func (p *Process) Kill() {
	p.child.Kill()
	<-p.done
}
