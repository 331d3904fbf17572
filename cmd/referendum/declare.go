package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/record"
)

// leastLook outlasts the client's wait for a silent replica, so the look for an extension hears all that can be reached.
const leastLook = 10 * time.Second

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
	if err := checkNotExtended(ctx, client, d, max(c.Timeout, leastLook)); err != nil {
		return err
	}
	if err := checkNotInOvertime(ctx, client, d); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	m := client.Manifest()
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
	fmt.Fprintf(stdout, "%s has recorded %s as failed in %s: %s\nIts %d voters show as missing in every total above it.\n",
		parent, office.ID, c.Referendum, filling.Declaration.Reason, m.Electorate(d.Office, d.Referendum))
	return nil
}

// checkNotExtended asks the office, its holders and those beneath it, in case its parent has not heard of an extension.
// Most likely the office does not answer. Only an order with its signatures is believed.
func checkNotExtended(ctx context.Context, client *remote.Client, d *record.Declaration, wait time.Duration) error {
	asking, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	order := client.Extension(asking, d.Office, d.Referendum)
	if order == nil || !time.Now().Before(order.Extend.Closes) {
		return nil
	}
	m := client.Manifest()
	parent := m.Offices[d.Office].Parent
	slot, _ := m.Offices[parent].Slot(d.Office)
	if fillings, err := client.Fillings(ctx, parent, d.Referendum); err == nil && !fillings[slot].Empty() {
		return nil // it is too late to object, and the official must learn what is on record
	}
	return d.TooEarly(m, order.Extend.Closes)
}

// checkNotInOvertime refuses an office that only looks failed because its seal is late: until the hard stop, one of which a
// majority says that it is still serving voters, or waiting for an office beneath it.
func checkNotInOvertime(ctx context.Context, client *remote.Client, d *record.Declaration) error {
	ctx, cancel := context.WithTimeout(ctx, leastLook)
	defer cancel()
	m := client.Manifest()
	office, referendum := &m.Offices[d.Office], &m.Referenda[d.Referendum]
	var asking sync.WaitGroup
	var atWork atomic.Int32
	for replica := range office.Replicas {
		asking.Go(func() {
			status, err := client.Status(ctx, federation.ReplicaID{Office: d.Office, Replica: replica})
			if err == nil && status.Ready && inOvertime(status.Referendum(referendum.ID), referendum.Closes, m.Mixing.Overtime) {
				atWork.Add(1)
			}
		})
	}
	asking.Wait()
	if int(atWork.Load()) < office.Majority() {
		return nil
	}
	return fmt.Errorf("%s has not failed: it is running, and voters who began in time may be served there or beneath it "+
		"for %v after the closing time. Nothing was recorded; wait for its seal", office.ID, m.Mixing.Overtime)
}

// inOvertime reports whether a referendum is unfinished at an office, between its closing time there and the hard stop.
func inOvertime(r *api.ReferendumStatus, closes time.Time, overtime time.Duration) bool {
	if r == nil || r.Phase != api.Open && len(r.WaitsFor) == 0 {
		return false
	}
	closes = slices.MaxFunc(slices.AppendSeq([]time.Time{closes, r.Closes}, maps.Values(r.Extended)), time.Time.Compare)
	late := time.Since(closes)
	return late >= 0 && late < overtime
}
