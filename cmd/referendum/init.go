package main

import (
	"fmt"

	"referendum/federation"
	"referendum/internal/officials/setup"
)

type initCmd struct {
	Dir         string   `arg:"" help:"The replica's directory: new, or empty."`
	Manifest    string   `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Fingerprint string   `required:"" placeholder:"TEXT" help:"The manifest's fingerprint, as the organiser announced it."`
	Secrets     string   `required:"" placeholder:"FILE" help:"This replica's .secrets file."`
	Roll        []string `placeholder:"FILE" sep:"none" help:"The office's roll, if it takes votes. Repeat it for each place that the office counts."`
	Replace     bool     `help:"Stand in for a replica that has run before: take the log from its peers."`
}

func (c *initCmd) Run() (err error) {
	contents := setup.Contents{Replacement: c.Replace}
	if contents.Manifest, err = setup.ReadManifest(c.Manifest); err != nil {
		return err
	}
	if err := setup.CheckFingerprint(contents.Manifest, c.Fingerprint); err != nil {
		return err
	}
	if contents.Secrets, err = setup.ReadSecrets(c.Secrets); err != nil {
		return err
	}
	if len(c.Roll) > 0 {
		rolls, err := readEach(c.Roll, setup.ReadRoll)
		if err != nil {
			return err
		}
		if contents.Roll, err = federation.JoinRolls(rolls...); err != nil {
			return err
		}
	}
	d, err := setup.Write(c.Dir, contents)
	if err != nil {
		return err
	}
	fmt.Printf("%s is replica %s, which must be reachable at %s.\n", c.Dir, d.Manifest.ReplicaName(d.ID), d.Manifest.Replica(d.ID).Address)
	return nil
}
