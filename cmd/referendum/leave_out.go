package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/record"
)

type leaveOutCmd struct {
	Keeper     string `arg:"" help:"The keeper that is gone for good."`
	Office     string `required:"" placeholder:"ID" help:"The office that waits for it."`
	AcceptLoss bool   `help:"Go on after a restore or a rebuild although only that keeper may have the last ballots. A town's seal then says so, unless its manifest is older than version 7."`
	signing
	errand
}

func (*leaveOutCmd) Help() string {
	return "Have the keeper rebuilt instead if that can be done. " +
		"An office that knows that it has lost data refuses an order that could drop ballots, unless it has --accept-loss. " +
		"An office that was restored cannot always know, so start its keepers first, and add that option if they are gone."
}

func (c *leaveOutCmd) Run(ctx context.Context) error {
	m, office, err := c.findOffice(c.Office)
	if err != nil {
		return err
	}
	keeper, err := setup.FindOffice(m, c.Keeper)
	if err != nil {
		return err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	occasions, err := client.Occasions(ctx, office)
	if err != nil {
		return err
	}
	// Noon of the next day in UTC is the same for two officials who sign at different machines.
	until := time.Now().Truncate(24 * time.Hour).Add(36 * time.Hour)
	order, err := record.NewLeaveOut(m, office, record.LeaveOut{Keeper: keeper, Until: until, Occasions: occasions, AcceptsLoss: c.AcceptLoss})
	if err != nil {
		return err
	}
	if complete, err := c.sign(m, &order.Document); !complete {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	if err := client.LeaveOut(ctx, order); err != nil {
		return c.explain(err)
	}
	c.confirm(m, office, time.Now())
	return nil
}

func (c *leaveOutCmd) confirm(m *federation.Manifest, office int, now time.Time) {
	fmt.Fprintf(stdout, "%s goes on without %s.\n", c.Office, c.Keeper)
	isOver := func(referendum int) bool { return !now.Before(m.Referenda[referendum].Closes) }
	switch {
	case !c.AcceptLoss:
	case !record.NamesTowns(m) || !m.Offices[office].Municipal():
		fmt.Fprintln(stdout, "No seal or result of this vote will show that a loss was accepted there. Put that in the minutes, and tell the auditors.")
	case slices.ContainsFunc(m.Offices[office].Questions(), isOver):
		fmt.Fprintln(stdout, "No seal or result will show this loss in a question that the town had closed online. Its last registrations for paper, "+
			"orders and returns may be lost all the same. Enter those again, put the loss in the minutes, and tell the auditors.")
	}
}

func (c *leaveOutCmd) explain(err error) error {
	if errors.Is(err, api.ErrRefused) {
		return fmt.Errorf("%s did not take the order: %w", c.Office, err)
	}
	return fmt.Errorf("%s has not confirmed the order, and it is safe to run this again. "+
		"It needs all its own replicas for that. If it waits for another keeper too, it keeps this order until it has one for that: %w", c.Office, err)
}
