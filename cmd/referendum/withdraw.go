package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/correction"
	"referendum/internal/officials/succession"
	"referendum/record"
)

type withdrawCmd struct {
	Office string `arg:"" help:"The office that takes no more ballots or orders, with all beneath it."`
	Reason string `required:"" placeholder:"TEXT" help:"Why. It is published."`
	signing
	errand
}

func (c *withdrawCmd) Run(ctx context.Context) error {
	m, office, err := c.findOffice(c.Office)
	if err != nil {
		return err
	}
	order, err := record.NewWithdrawal(m, office, record.Withdrawal{Reason: c.Reason})
	if err != nil {
		return err
	}
	if complete, err := c.sign(m, &order.Document); !complete {
		return err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	deliveries := correction.Withdraw(ctx, client, order, c.Timeout)
	if err := succession.Remember(ctx, client, office, filepath.Dir(c.Manifest)); err != nil {
		warn([]string{err.Error()})
	}
	confirmed := printUnconfirmed(m, deliveries)
	fmt.Fprintf(stdout, "The vote is withdrawn at %d of %d offices.\n", confirmed, len(deliveries))
	for referendum := range m.Questions() {
		q := &m.Referenda[referendum]
		if confirmed > 0 && overlap(m, office, q.District) && time.Now().After(q.Closes) {
			fmt.Fprintf(stdout, "The closing time of %s has passed. Wherever it had closed before the withdrawal, its count stands.\n", q.ID)
		}
	}
	above := correction.AwaitAbove(ctx, m, client.Status, deliveries, c.Timeout)
	unanswered := slices.ContainsFunc(deliveries, func(d clerk.Delivery) bool { return d.Err != nil && !errors.Is(d.Err, api.ErrRefused) })
	if heard := printUnconfirmed(m, above); unanswered || heard < len(above) {
		return errors.New("the offices named above have not confirmed the withdrawal; it is safe to run this again")
	}
	if confirmed < len(deliveries) {
		return errors.New("the offices named above have refused the withdrawal; one whose questions have all closed will never take it")
	}
	return nil
}
