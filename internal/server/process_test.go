package server

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/internal/officials/setup"
)

// ordersVariable makes the test binary a replica, which the kernel then
// accounts for apart from its clients.
const ordersVariable = "SERVER_TEST_ORDERS"

type orders struct {
	Dir, CPUProfile string
	Connections     int
	Parrot          bool
}

func TestMain(m *testing.M) {
	var o orders
	if json.Unmarshal([]byte(os.Getenv(ordersVariable)), &o) != nil {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	go func() {
		_, _ = os.Stdin.Read(make([]byte, 1)) // it returns when the test has died
		stop()
	}()
	port := os.NewFile(3, "port")
	options := Options{
		Dir: o.Dir, CPUProfile: o.CPUProfile, Connections: o.Connections,
		Listener: must.Get(net.FileListener(port)), Log: slog.New(slog.DiscardHandler),
	}
	_ = port.Close()
	if err := run(ctx, options, func(h host.Host, dir *setup.Directory) (node, error) {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		fmt.Println(usage.Utime.Nano() + usage.Stime.Nano())
		strikeOnSignal(h.(*turns))
		if o.Parrot {
			return &parrot{host: h}, nil
		}
		return openOffice(h, dir)
	}); err != nil {
		panic(err)
	}
}

type process struct {
	t       testing.TB
	command *exec.Cmd
	out     *bufio.Scanner
	startUp time.Duration // CPU time
}

func (c *cluster) spawn(id federation.ReplicaID, o orders) *process {
	o.Dir = c.directory(id)
	port := must.Get(c.listeners[id].(*net.TCPListener).File())
	defer port.Close()
	defer c.listeners[id].Close()
	command := exec.CommandContext(c.t.Context(), os.Args[0])
	command.Env = append(os.Environ(), ordersVariable+"="+string(must.Get(json.Marshal(o))))
	command.Stderr, command.ExtraFiles = os.Stderr, []*os.File{port}
	must.Get(command.StdinPipe())
	out := bufio.NewScanner(must.Get(command.StdoutPipe()))
	if err := command.Start(); err != nil || !out.Scan() {
		c.t.Fatal("the replica did not start: ", err)
	}
	c.t.Cleanup(func() { _ = command.Wait() })
	return &process{c.t, command, out, time.Duration(must.Get(strconv.Atoi(out.Text())))}
}

// terminate expects a clean stop, and returns the CPU time spent on serving.
func (p *process) terminate() time.Duration {
	_ = p.command.Process.Signal(syscall.SIGTERM)
	if err := p.command.Wait(); err != nil {
		p.t.Errorf("after SIGTERM: %v", err)
	}
	return p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime() - p.startUp
}
