package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"referendum/api/remote"
	"referendum/internal/officials/clerk"
	"referendum/record"
)

type extendCmd struct {
	Office     string    `arg:"" help:"The office that stays open, with all beneath it."`
	Referendum string    `required:"" placeholder:"ID" help:"The referendum."`
	Until      time.Time `required:"" placeholder:"TIME" help:"The new closing time with its zone, such as 2031-03-02T22:00:00+01:00."`
	Reason     string    `required:"" placeholder:"TEXT" help:"Why, such as the court's order. It is published."`
	signing
	errand
}

func (c *extendCmd) Run(ctx context.Context) error {
	m, office, referendum, err := c.find(c.Office, c.Referendum)
	if err != nil {
		return err
	}
	order, err := record.NewExtension(m, office, record.Extension{Referendum: referendum, Closes: c.Until, Reason: c.Reason})
	if err != nil {
		return err
	}
	if complete, err := c.sign(m, &order.Document); !complete {
		return err
	}
	client := remote.NewClient(m, remote.ClientConfig{})
	defer client.Close()
	deliveries := clerk.Deliver(client, order, func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, c.Timeout) })
	failed := 0
	for _, d := range deliveries {
		if d.Err != nil {
			failed++
			fmt.Printf("%s: %v\n", m.Offices[d.Office].ID, d.Err)
		}
	}
	fmt.Printf("%s is open until %s at %d of %d offices.\n", c.Referendum, c.Until.Format(time.RFC3339), len(deliveries)-failed, len(deliveries))
	if failed > 0 {
		return errors.New("the offices named above have not confirmed the extension; it is safe to run this again")
	}
	return nil
}
