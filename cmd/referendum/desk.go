package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
	"referendum/record"
	"referendum/sig"
)

type deskCmd struct {
	Delegate deskDelegateCmd `cmd:"" help:"Let a desk's key register residents for paper, and nothing else."`
	Scan     deskScanCmd     `cmd:"" help:"Register the cards of those who vote on paper, from a scanner or a list."`
	Revoke   deskRevokeCmd   `cmd:"" help:"End a desk's key for good."`
}

// deskOrder holds the flags of an order about a desk's key.
type deskOrder struct {
	Desk   string `arg:"" help:"The desk's .pub file, from keygen."`
	Office string `required:"" placeholder:"ID" help:"The desk's office."`
	errand
	signing
}

// give makes the order, signs it and sends it.
func (c *deskOrder) give(ctx context.Context, done string, makeOrder func(*federation.Manifest, int, sig.PublicKey) (*record.Order, error)) error {
	m, office, err := c.findOffice(c.Office)
	if err != nil {
		return err
	}
	key, err := setup.ReadPublicKey(c.Desk)
	if err != nil {
		return err
	}
	order, err := makeOrder(m, office, key)
	if err != nil {
		return err
	}
	d := &desk{office: office, client: remote.NewClient(m, remote.ClientConfig{Official: true}), timeout: c.Timeout}
	defer d.client.Close()
	if sent, err := d.give(ctx, &c.signing, order); !sent {
		return err
	}
	fmt.Fprintln(stdout, done)
	return nil
}

// give signs an order that is harmless to repeat, and reports whether the office has carried it out.
func (d *desk) give(ctx context.Context, by *signing, order *record.Order) (done bool, _ error) {
	if complete, err := by.sign(d.client.Manifest(), &order.Document); !complete {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	err := d.client.Order(ctx, d.office, order)
	if err != nil && !errors.Is(err, api.ErrRefused) {
		err = fmt.Errorf("it is not known whether the office has carried out the order, so run this again: %w", err)
	}
	return err == nil, err
}

type deskDelegateCmd struct {
	deskOrder
	Name string `help:"What to call the desk in public (default: the file's name)."`

	WithoutCards bool `help:"For a poll book of 0.9.0, which has no waivers: take the desk's word. A thief of this key can end every resident's online vote."`
}

func (c *deskDelegateCmd) Run(ctx context.Context) error {
	if c.Name == "" {
		c.Name = strings.TrimSuffix(filepath.Base(c.Desk), ".pub")
	}
	done := fmt.Sprintf("The desk %q can now register the residents of %s for paper.", c.Name, c.Office)
	if !c.WithoutCards {
		done += fmt.Sprintf(" Give it %s, and not %s, which has every card's number.", residents.DeskbookName, residents.PollbookName)
		done += " If 0.9.0 has imported the roll, this key can scan nothing: delegate another one --without-cards."
	}
	return c.give(ctx, done, func(m *federation.Manifest, office int, key sig.PublicKey) (*record.Order, error) {
		return record.NewDelegation(m, office, record.Delegation{Desk: key, Name: c.Name, NeedsCards: !c.WithoutCards})
	})
}

type deskRevokeCmd struct{ deskOrder }

func (c *deskRevokeCmd) Run(ctx context.Context) error {
	done := fmt.Sprintf("%s has revoked the key in %s. Those whom it has registered still vote on paper.", c.Office, c.Desk)
	return c.give(ctx, done, func(m *federation.Manifest, office int, key sig.PublicKey) (*record.Order, error) {
		return record.NewRevocation(m, office, record.Revocation{Desk: key})
	})
}
