package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/record"
)

type cancelCmd struct {
	Resident string `arg:"" optional:"" help:"The resident's id in the poll book."`
	List     string `placeholder:"FILE" help:"In place of one resident: a CSV file or workbook with a column id."`
	deskFlags
	Cause       record.Cause `required:"" enum:"lost,paper,died,other" placeholder:"CAUSE" help:"One of ${enum}. It is published."`
	Replacement string       `placeholder:"ID" help:"For a lost letter: the id on the letter of the reserve that the resident gets."`
	Referendum  []string     `placeholder:"ID" help:"For paper, once a referendum has closed: each that is still open (default: all of the office's)."`
	signing
}

// A cancellation is one resident's, or the reason why there is none.
type cancellation struct {
	clerk.Row
	clerk.Standing
	order *record.Order
	err   error
}

func (c *cancelCmd) Run(ctx context.Context) error {
	switch {
	case (c.Resident == "") == (c.List == ""):
		return errors.New("name one resident, or give a --list")
	case (c.Cause == record.Lost) != (c.Replacement != ""):
		return errors.New("--cause lost needs a --replacement, and no other cause takes one")
	case c.Cause == record.Lost && c.List != "":
		return errors.New("lost letters are replaced one at a time")
	case c.Cause != record.Paper && c.Referendum != nil:
		return errors.New("only --cause paper takes --referendum: a credential is cancelled for all that are open")
	}
	ids, err := c.ids()
	if err != nil {
		return err
	}
	d, err := c.open(append(ids, c.Replacement)...)
	if err != nil {
		return err
	}
	defer d.client.Close()
	all, err := c.prepare(ctx, d, ids)
	if err != nil {
		return err
	}
	var documents []*record.Document
	for _, one := range all {
		if one.err == nil {
			documents = append(documents, &one.order.Document)
		}
	}
	if len(documents) > 0 {
		if complete, err := c.sign(d.client.Manifest(), documents...); !complete {
			return err
		}
	}
	return c.send(ctx, d, all)
}

func (c *cancelCmd) ids() ([]string, error) {
	if c.List == "" {
		return []string{c.Resident}, nil
	}
	return clerk.ReadIDs(c.List)
}

// prepare makes every order. An id that is not in the poll book stops all of them.
func (c *cancelCmd) prepare(ctx context.Context, d *desk, ids []string) ([]cancellation, error) {
	rows, err := readEach(ids, d.book.Find)
	if err != nil {
		return nil, err
	}
	var spare clerk.Row
	if c.Cause == record.Lost {
		if spare, err = d.book.Find(c.Replacement); err != nil {
			return nil, err
		}
	}
	paper, err := c.paperLanes(d)
	if err != nil {
		return nil, err
	}
	all := make([]cancellation, len(rows))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(clerk.ResidentsAtOnce)
	for i, row := range rows {
		lookups.Go(func() error {
			standing, err := d.look(ctx, row)
			if err != nil {
				return fmt.Errorf("resident %v: %w", row, err)
			}
			order, refusal := standing.Cancellation(d.client.Manifest(), d.office, c.Cause, spare, paper)
			all[i] = cancellation{row, standing, order, refusal}
			return nil
		})
	}
	return all, lookups.Wait()
}

func (c *cancelCmd) paperLanes(d *desk) (federation.Lanes, error) {
	m := d.client.Manifest()
	office := &m.Offices[d.office]
	if c.Cause != record.Paper {
		return 0, nil
	}
	if c.Referendum == nil {
		return office.Lanes(), nil
	}
	referenda, err := readEach(c.Referendum, func(id string) (int, error) {
		referendum, err := findReferendum(m, id)
		if err == nil && !office.Holds(referendum) {
			err = fmt.Errorf("%s takes no part in %s", office.ID, id)
		}
		return referendum, err
	})
	return office.LanesOf(referenda...), err
}

func (c *cancelCmd) send(ctx context.Context, d *desk, all []cancellation) error {
	var senders errgroup.Group
	senders.SetLimit(clerk.ResidentsAtOnce)
	for i := range all {
		if one := &all[i]; one.err == nil {
			senders.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, c.Timeout)
				defer cancel()
				one.err = clerk.Cancel(ctx, d.client, one.order)
				return nil
			})
		}
	}
	_ = senders.Wait() // each error is kept with its resident
	failed := 0
	for _, one := range all {
		switch {
		case one.err == nil:
			c.printDone(d, one)
		case c.List == "":
			return fmt.Errorf("resident %v: %w", one.Row, one.err)
		default:
			failed++
			fmt.Printf("NOT DONE for resident %v: %v\n", one.Row, one.err)
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of the %d residents are marked NOT DONE above, and must get no paper ballot", failed, len(all))
	}
	return nil
}

func (c *cancelCmd) printDone(d *desk, one cancellation) {
	fmt.Printf("%s has cancelled the credential of resident %v, with the cause %q.\n", c.Office, one.Row, c.Cause)
	if len(one.Voted) > 0 {
		fmt.Printf("  The resident's vote in %s stands.\n", strings.Join(one.Voted, ", "))
	}
	m := d.client.Manifest()
	for _, referendum := range m.Offices[d.office].ReferendaOf(one.order.Dispatch.Open) {
		fmt.Printf("  Hand out the paper ballot for %s.\n", m.Referenda[referendum].ID)
	}
	if c.Cause == record.Lost {
		fmt.Printf("  The letter %s is now good. Hand it to the resident unopened.\n", c.Replacement)
	}
}
