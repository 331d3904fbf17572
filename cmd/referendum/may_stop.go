package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/api/remote"
	"referendum/federation"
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
	named, err := readEach(c.Servers, func(name string) ([]federation.ReplicaID, error) { return findServers(m, name) })
	if err != nil {
		return err
	}
	leaving := slices.Concat(named...)
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	objections, err := preflight.AwaitStop(ctx, m, leaving, client.Status, c.Wait)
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

// findServers returns the server that has a name, or all on the host of that name.
func findServers(m *federation.Manifest, name string) (found []federation.ReplicaID, _ error) {
	host := federation.Replica{Address: name + ":"}.Host()
	for office := range m.Offices {
		for server := range m.Offices[office].Servers() {
			if id := (federation.ReplicaID{Office: office, Replica: server}); m.ReplicaName(id) == name || m.Replica(id).Host() == host {
				found = append(found, id)
			}
		}
	}
	if found == nil {
		return nil, fmt.Errorf("the manifest has no server %q, and none on a host of that name", name)
	}
	return found, nil
}
