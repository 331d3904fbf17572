package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"

	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/internal/web/ech"
	"referendum/internal/web/results"
)

// deliver prints a canton's results in a version of eCH-0252.
func (c *resultsCmd) deliver(ctx context.Context, source results.Source, version int) error {
	d, err := c.delivery(source.Manifest())
	if err != nil {
		return err
	}
	all, err := results.ReadOnce(source, func(reader *results.Reader) ([]*results.Result, error) { return d.Read(ctx, reader) })
	if err != nil {
		return err
	}
	if err := d.Write(os.Stdout, version, all); err != nil {
		return err
	}
	return notKnown(results.CheckKnownBeneath(all...))
}

func (c *resultsCmd) delivery(m *federation.Manifest) (*ech.Delivery, error) {
	if _, err := url.Parse(c.Sender); err != nil {
		return nil, fmt.Errorf("--sender: %w", err)
	}
	referenda, err := c.referenda(m)
	if err != nil {
		return nil, err
	}
	canton, err := setup.FindOffice(m, cmp.Or(c.Office, m.Offices[m.Top].ID))
	if err != nil {
		return nil, err
	}
	d, err := ech.New(m, canton, referenda)
	if errors.Is(err, ech.ErrNoCanton) {
		return nil, fmt.Errorf("%w. Name one with --office", err)
	} else if err != nil {
		return nil, err
	}
	d.Sender = cmp.Or(c.Sender, d.Sender)
	return d, nil
}
