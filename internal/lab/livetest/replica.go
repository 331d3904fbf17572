package livetest

import (
	"bufio"
	"context"
	"encoding/json"
	"log"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"referendum/internal/server"
)

// optionsVariable holds a child's options, and tells it that it is one.
const optionsVariable = "REFERENDUM_LIVETEST"

type options struct {
	Dir, CertFile, KeyFile string
}

// A child is the test binary again, which becomes a replica before any test runs.
func init() {
	if text := os.Getenv(optionsVariable); text != "" {
		if err := serve(text); err != nil {
			log.Fatal(err)
		}
		os.Exit(0)
	}
}

// serve takes each line of standard input as how far ahead its clock now is, and
// stops at the end of it, so that no child outlives its test.
func serve(text string) error {
	var o options
	if err := json.Unmarshal([]byte(text), &o); err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	var ahead atomic.Int64
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		defer stop()
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			if d, err := time.ParseDuration(lines.Text()); err == nil {
				ahead.Store(int64(d))
			}
		}
	}()
	return server.Run(ctx, server.Options{
		Dir: o.Dir, Listener: listener, CertFile: o.CertFile, KeyFile: o.KeyFile,
		Wall: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) },
		Log:  slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	})
}
