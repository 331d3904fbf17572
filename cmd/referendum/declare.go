package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/record"
)

type declareFailedCmd struct {
	Office     string        `arg:"" help:"The office that failed."`
	Referendum string        `required:"" placeholder:"ID" help:"The referendum whose total waits for it."`
	Reason     string        `required:"" placeholder:"TEXT" help:"Why. It is published with the total."`
	Key        []string      `required:"" placeholder:"FILE" sep:"none" help:"The .key file of an official of the parent office. It takes two."`
	File       string        `placeholder:"FILE" help:"Carries the first official's signature to a second, at another machine."`
	Manifest   string        `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Timeout    time.Duration `default:"30s" help:"How long to wait for the parent office."`
}

func (c *declareFailedCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	d, err := c.sign(m)
	switch {
	case err != nil:
		return err
	case d.Complete():
		return c.submit(ctx, m, d)
	case c.File == "":
		return errors.New("it takes two different officials: give a second --key, or --file to hand your signature on")
	}
	fmt.Printf("Signed, and not sent yet. Hand %s to a second official, who runs this same command with their own key.\n", c.File)
	return nil
}

func (c *declareFailedCmd) sign(m *federation.Manifest) (*record.Declaration, error) {
	office, err := setup.FindOffice(m, c.Office)
	if err != nil {
		return nil, err
	}
	referendum, err := findReferendum(m, c.Referendum)
	if err != nil {
		return nil, err
	}
	keys, err := readEach(c.Key, setup.ReadKey)
	if err != nil {
		return nil, err
	}
	d, err := record.NewDeclaration(m, referendum, office, c.Reason)
	if err != nil {
		return nil, err
	}
	return d, setup.SignDocument(m, &d.Document, keys, c.File)
}

func (c *declareFailedCmd) submit(ctx context.Context, m *federation.Manifest, d *record.Declaration) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	client := remote.NewClient(m, remote.ClientConfig{Patience: c.Timeout / 2})
	defer client.Close()
	office := &m.Offices[d.Office]
	parent := m.Offices[office.Parent].ID
	filling, err := setup.SubmitDeclaration(ctx, m, client, d)
	switch {
	case errors.Is(err, api.ErrRefused):
		return fmt.Errorf("%s did not record the declaration: %w", parent, err)
	case err != nil:
		return fmt.Errorf("it is not known whether %s has recorded the declaration, and it is safe to run this again: %w", parent, err)
	case filling.Seal != nil:
		return fmt.Errorf("the seal of %s reached %s first: its ballots count, and it is not recorded as failed", office.ID, parent)
	}
	fmt.Printf("%s has recorded %s as failed in %s: %s\nIts %d voters show as missing in every total above it.\n",
		parent, office.ID, c.Referendum, filling.Declaration.Reason, office.Electorate)
	return nil
}
