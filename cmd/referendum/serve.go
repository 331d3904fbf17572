package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"referendum/internal/base/spool"
	"referendum/internal/server"
)

type serveCmd struct {
	Dir         string     `arg:"" help:"The replica's directory, as made by init." type:"existingdir"`
	Listen      string     `placeholder:"HOST:PORT" help:"Listen here and not on the manifest's address, as behind a port forward."`
	Cert        string     `placeholder:"FILE" and:"browsers" type:"existingfile" help:"A certificate chain that browsers trust, in PEM."`
	Key         string     `placeholder:"FILE" and:"browsers" type:"existingfile" help:"The private key of --cert, in PEM."`
	Connections int        `placeholder:"N" help:"The most connections from voters and the public (default: 10000 for each core, or what the limit on open files allows)."`
	LogLevel    slog.Level `placeholder:"LEVEL" default:"info" help:"Log from this level up: debug, info, warn or error."`
	CPUProfile  string     `placeholder:"FILE" name:"cpu-profile" help:"Write a CPU profile of the whole run."`
}

func (c *serveCmd) Help() string {
	return "Runs until SIGTERM or Ctrl-C, and logs JSON lines to standard error. " +
		"SIGHUP, or a change to its files, reloads the certificate. " +
		"Its one port serves voters, other replicas, the public API, /healthz and /metrics."
}

func (c *serveCmd) Run(ctx context.Context) error {
	hangups := outliveTerminal()
	// Lines are logged in turns, which must never wait.
	direct := slog.New(slog.NewJSONHandler(os.Stderr, nil))
	log := spool.New(os.Stderr, func(dropped int64) {
		direct.Warn("dropped lines of this log, since its reader had stalled", "lines", dropped)
	})
	defer log.End(time.Second)
	return server.Run(ctx, server.Options{
		Dir: c.Dir, Listen: c.Listen, CertFile: c.Cert, KeyFile: c.Key, Reload: hangups,
		Connections: c.Connections, CPUProfile: c.CPUProfile,
		Log: slog.New(slog.NewJSONHandler(log, &slog.HandlerOptions{Level: c.LogLevel})),
	})
}

// outliveTerminal keeps a server running once its terminal, or whatever reads its log, has gone. It returns the SIGHUPs.
func outliveTerminal() <-chan os.Signal {
	signal.Ignore(syscall.SIGPIPE)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	return hangups
}
