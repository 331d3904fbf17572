package main

import (
	"context"
	"errors"
	"fmt"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/canvass"
	"referendum/internal/officials/setup"
	"referendum/record"
)

type certifyCmd struct {
	Referendum        string   `arg:"" help:"The referendum."`
	Count             []string `required:"" placeholder:"OPTION=N" sep:"none" help:"The ballots for an option, online and on paper together. Give it for each."`
	Reason            string   `placeholder:"TEXT" help:"Why the result goes without the paper of a failed office. It is published."`
	WithoutLateOrders []string `placeholder:"TOWN" help:"A town below its floor that cannot be read. All its held ballots are taken as dropped. It needs a reason."`
	signing
	errand
}

func (*certifyCmd) Help() string {
	return `The keys are those of officials of the referendum's district. They state the figures, and nothing is certified unless the seal and the returns give exactly those.

A recount that comes later changes the result only when it is certified again.`
}

func (c *certifyCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	referendum, err := findReferendum(m, c.Referendum)
	if err != nil {
		return err
	}
	lost, err := readEach(c.WithoutLateOrders, func(id string) (int, error) { return setup.FindOffice(m, id) })
	if err != nil {
		return err
	}
	if len(lost) > 0 && c.Reason == "" {
		return exitError{"--without-late-orders needs a --reason", exitUsage}
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true, Patience: c.Timeout / 2})
	defer client.Close()
	certificate, err := canvass.DraftCertificate(ctx, client, referendum, c.Reason, c.Timeout, lost...)
	if err == nil {
		err = c.checkStated(m, certificate.Certificate)
	}
	if err != nil {
		return fmt.Errorf("nothing was certified: %w", err)
	}
	if !certificate.Filed {
		if complete, err := c.sign(m, &certificate.Document); !complete {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		if err := client.File(ctx, certificate.Filing()); errors.Is(err, api.ErrRefused) {
			return fmt.Errorf("nothing was certified: %w", err)
		} else if err != nil {
			return fmt.Errorf("it is not known whether the certificate is filed, and it is safe to run this again: %w", err)
		}
	}
	if certificate.IsWaiver() && certificate.Dropped > 0 && c.Reason == "" {
		return fmt.Errorf("the district has been told of the dropped ballots, but nothing was certified: %w", certificate.Unopened)
	} else if certificate.IsWaiver() {
		return fmt.Errorf("the paper of the failed offices is given up, but nothing was certified: %w", certificate.Unopened)
	}
	hash := certificate.Hash()
	fmt.Fprintf(stdout, "The result of %s is certified: %s.\nCertificate %x\n", c.Referendum, describeOutcome(m, certificate.Certificate), hash[:])
	return nil
}

func describeOutcome(m *federation.Manifest, c *record.Certificate) string {
	switch {
	case c.Outcome == record.IsUndecided:
		return c.Outcome + ", since " + couldTurn(m, c.Dropped)
	case c.Leaders != 0:
		return fmt.Sprintf("%s, with the most ballots for %s", c.Outcome, leaderNames(&m.Referenda[c.Referendum], c.Leaders))
	}
	return c.Outcome
}

func (c *certifyCmd) checkStated(m *federation.Manifest, certificate *record.Certificate) error {
	stated, err := countsByOption(m, c.Referendum, c.Count)
	if err != nil {
		return err
	}
	for i, option := range m.Referenda[certificate.Referendum].Options {
		if n, err := canvass.ParseBallots(stated[option]); err != nil || n != certificate.Count.Options[i] {
			return fmt.Errorf("the seal and the returns give %d for %q, and you have stated %q", certificate.Count.Options[i], option, stated[option])
		}
	}
	return nil
}
