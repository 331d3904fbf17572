package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"referendum/api/remote"
	"referendum/internal/officials/preflight"
	"referendum/internal/officials/setup"
)

type mayStopCmd struct {
	Servers  []string      `arg:"" name:"server" help:"A replica, as in NORTH/0, or a host, for all servers on it."`
	Manifest string        `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Wait     time.Duration `placeholder:"TIME" help:"Keep asking for so long, as in 5m, until the answer is yes."`
}

func (*mayStopCmd) Help() string {
	return `Exits with 0 only if every office can go on without all of these servers. It stops nothing itself.`
}

func (c *mayStopCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	leaving, objections, err := preflight.AwaitStopOf(ctx, m, c.Servers, client.Status, c.Wait)
	if err != nil {
		return err
	}
	for _, objection := range objections {
		fmt.Fprintln(stdout, objection)
	}
	if len(objections) > 0 {
		return errors.New("NOT safe to stop")
	}
	fmt.Fprint(stdout, "Safe to stop:")
	for _, id := range leaving {
		fmt.Fprint(stdout, " ", m.ReplicaName(id))
	}
	fmt.Fprintln(stdout)
	return nil
}
