package server

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/host"
	"referendum/internal/setup"
	"referendum/internal/transport"
	"referendum/protocol"
)

// The benchmark's server is a second process, so that the kernel accounts for
// it apart from its clients.
const childDir, childProfile = "SERVER_TEST_DIR", "SERVER_TEST_PROFILE"

func TestMain(m *testing.M) {
	dir := os.Getenv(childDir)
	if dir == "" {
		os.Exit(m.Run())
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	options := Options{Dir: dir, CPUProfile: os.Getenv(childProfile), Log: slog.New(slog.DiscardHandler)}
	if err := run(ctx, options, func(h host.Host, _ *setup.Directory) (node, error) {
		fmt.Println(cpuTime().Nanoseconds())
		return &parrot{host: h}, nil
	}); err != nil {
		panic(err)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLeg reports the server's CPU time for one voter's connection with
// three exchanges of a named leg's sizes, and no work on their content. The rate
// matters, because a process that has gone to sleep is costly to wake.
func BenchmarkLeg(b *testing.B) {
	for _, perSecond := range []int{50, 1000} {
		b.Run(fmt.Sprint(perSecond, "_a_second"), func(b *testing.B) {
			c, id := newCluster(b), federation.ReplicaID{}
			_ = c.listeners[id].Close()
			child := exec.CommandContext(b.Context(), os.Args[0])
			child.Env, child.Stderr = append(os.Environ(), childDir+"="+c.directory(id)), os.Stderr
			out := bufio.NewScanner(must(child.StdoutPipe()))
			if err := child.Start(); err != nil || !out.Scan() {
				b.Fatal("the server did not start: ", err)
			}
			startUp := time.Duration(must(strconv.Atoi(out.Text())))

			var voters sync.WaitGroup
			began := time.Now()
			for i := 0; b.Loop(); i++ {
				time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
				voters.Go(func() { playLeg(b, c.Manifest.Replica(id)) })
			}
			voters.Wait()
			_ = child.Process.Signal(syscall.SIGTERM)
			if err := child.Wait(); err != nil {
				b.Fatal(err)
			}
			spent := child.ProcessState.UserTime() + child.ProcessState.SystemTime() - startUp
			b.ReportMetric(float64(spent.Microseconds())/float64(b.N), "server-µs/op")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// distant is a connection on which every write waits, as if for the network.
type distant struct{ net.Conn }

func (c distant) Write(p []byte) (int, error) {
	time.Sleep(47300 * time.Microsecond)
	return c.Conn.Write(p)
}

func playLeg(b *testing.B, replica federation.Replica) {
	socket, err := transport.DialLeg(b.Context(), func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return distant{conn}, err
	}, replica, protocol.Named)
	if err != nil {
		b.Error(err)
		return
	}
	defer socket.Close()
	for _, frame := range [][]byte{make([]byte, 2000), make([]byte, 3000), []byte("hang up"), nil} {
		if _, err := socket.Receive(); err != nil {
			b.Error(err)
			return
		}
		if frame != nil {
			_ = socket.Send(frame)
		}
	}
}
