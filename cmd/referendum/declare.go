package main

import (
	"context"
	"errors"
	"fmt"

	"referendum/api"
	"referendum/api/remote"
	"referendum/internal/officials/failure"
	"referendum/record"
)

type declareFailedCmd struct {
	Office     string `arg:"" help:"The office that failed."`
	Referendum string `required:"" placeholder:"ID" help:"The referendum whose total waits for it."`
	Reason     string `required:"" placeholder:"TEXT" help:"Why. It is published with the total."`
	signing
	errand
}

func (*declareFailedCmd) Help() string {
	return "The keys are those of officials of the failed office's parent."
}

func (c *declareFailedCmd) Run(ctx context.Context) error {
	m, office, referendum, err := c.find(c.Office, c.Referendum)
	if err != nil {
		return err
	}
	d, err := record.NewDeclaration(m, referendum, office, c.Reason)
	if err != nil {
		return err
	}
	if complete, err := c.sign(m, &d.Document); !complete {
		return err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true, Patience: c.Timeout / 2})
	defer client.Close()
	return c.submit(ctx, client, d)
}

func (c *declareFailedCmd) submit(ctx context.Context, client *remote.Client, d *record.Declaration) error {
	if err := failure.CheckDue(ctx, client, d, c.Timeout); err != nil {
		return fmt.Errorf("%w. Nothing was sent", err)
	}
	sending, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	m := client.Manifest()
	office := &m.Offices[d.Office]
	parent := m.Offices[office.Parent].ID
	filling, err := failure.Submit(sending, m, client, d)
	if refusal := err; errors.Is(refusal, api.ErrRefused) {
		if filling, err = failure.Outcome(ctx, m, client, d); err == nil && filling.Empty() {
			return fmt.Errorf("%s did not record the declaration: %w. Nothing was recorded", parent, refusal)
		}
	}
	switch {
	case err != nil:
		return fmt.Errorf("it is not known whether %s has recorded the declaration, and it is safe to run this again: %w", parent, err)
	case filling.Seal != nil:
		return fmt.Errorf("the seal of %s reached %s first: its ballots count, and it is not recorded as failed", office.ID, parent)
	}
	fmt.Fprintf(stdout, "%s has recorded %s as failed in %s: %s\nIts %d voters show as missing in every total above it.\n",
		parent, office.ID, c.Referendum, filling.Declaration.Reason, m.Electorate(d.Office, d.Referendum))
	return nil
}
