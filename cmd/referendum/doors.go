package main

import (
	"fmt"

	"referendum/internal/officials/setup"
)

// doorsCmd takes handshakes and connections off an office's replicas. An office has no added door
// unless it asks, since each is one more machine, and lengthens the wait at a troubled close.
// Add some where the peak is beyond what the replicas carry. See journal/doors.md.
type doorsCmd struct {
	Keys    string   `arg:"" type:"existingdir" help:"The directory that referendum office made."`
	Address []string `required:"" placeholder:"HOST:PORT" help:"Where each new door can be reached."`
}

func (*doorsCmd) Help() string {
	return "A door takes voters' connections for a large office. It has no log and none of the office's secrets. " +
		"Add doors before the manifest is frozen; init and serve then work for them as for replicas."
}

func (c *doorsCmd) Run() error {
	files, err := setup.AddDoors(c.Keys, c.Address)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s has changed: send it to the organiser again.\n", files.Entry)
	for i, file := range files.Secrets {
		fmt.Fprintf(stdout, "%s is secret: it is for the door at %s.\n", file, c.Address[i])
	}
	return nil
}
