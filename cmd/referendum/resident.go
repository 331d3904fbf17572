package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"referendum/api"
	"referendum/api/remote"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/setup"
	"referendum/record"
)

// residentArgs name one resident, for the commands of a clerk.
type residentArgs struct {
	Resident string `arg:"" help:"The resident's id in the poll book."`
	Office   string `required:"" placeholder:"ID" help:"The resident's office."`
	PollBook string `default:"pollbook.csv" placeholder:"FILE" help:"The office's poll book, from roll import (default: ${default})."`
	errand
}

// A resident is one whom a clerk has looked up.
type resident struct {
	clerk.Row
	clerk.Standing
	office int
	client *remote.Client
}

func (r *resident) String() string { return fmt.Sprintf("%s, %q,", r.ID, r.Name) }

// with looks the resident up, and runs a job within the timeout.
func (a *residentArgs) with(ctx context.Context, job func(context.Context, *resident) error) error {
	m, err := setup.ReadManifest(a.Manifest)
	if err != nil {
		return err
	}
	r := &resident{client: remote.NewClient(m, remote.ClientConfig{})}
	defer r.client.Close()
	if r.office, err = setup.FindOffice(m, a.Office); err != nil {
		return err
	}
	if r.Row, err = clerk.Find(a.PollBook, a.Resident); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	if r.Standing, err = clerk.Look(ctx, r.client, r.office, r.Key); err != nil {
		return err
	}
	return job(ctx, r)
}

type votedCmd struct{ residentArgs }

func (c *votedCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(_ context.Context, r *resident) error {
		fmt.Println("Resident", r, "of", c.Office)
		m := r.client.Manifest()
		for _, referendum := range m.Offices[r.office].Referenda {
			if id := m.Referenda[referendum].ID; slices.Contains(r.Voted, id) {
				fmt.Printf("  %s: has voted\n", id)
			} else {
				fmt.Printf("  %s: has not voted\n", id)
			}
		}
		for _, order := range r.Cancellations {
			fmt.Printf("  a credential was cancelled, with the cause %q\n", order.Cancel.Cause)
		}
		if _, ended := r.Ended(); ended {
			fmt.Println("  has no credential any more")
		}
		return nil
	})
}

type cancelCmd struct {
	residentArgs
	Cause       record.Cause `required:"" enum:"lost,paper,died,other" placeholder:"CAUSE" help:"One of ${enum}. It is published."`
	Replacement string       `placeholder:"ID" help:"For a lost letter: the id on the letter of the reserve that the resident gets."`
	signing
}

func (c *cancelCmd) Run(ctx context.Context) error {
	if (c.Cause == record.Lost) != (c.Replacement != "") {
		return errors.New("--cause lost needs a --replacement, and no other cause takes one")
	}
	return c.with(ctx, c.cancel)
}

func (c *cancelCmd) cancel(ctx context.Context, r *resident) error {
	cancellation := record.Cancellation{Credential: r.Credential, Cause: c.Cause}
	if c.Cause == record.Lost {
		spare, err := clerk.Find(c.PollBook, c.Replacement)
		if err != nil {
			return err
		}
		cancellation.Replacement = spare.Key
	}
	// A second run must not read as a success: it could hand out a second paper ballot.
	if cause, ended := r.Ended(); ended {
		return fmt.Errorf("the credential of resident %v was cancelled earlier, with the cause %q", r, cause)
	}
	if c.Cause == record.Lost && r.ReplacedBy(cancellation.Replacement) {
		return fmt.Errorf("resident %v was given %s earlier", r, c.Replacement)
	}
	order, err := record.NewCancellation(r.client.Manifest(), r.office, cancellation)
	if err != nil {
		return err
	}
	if complete, err := c.sign(r.client.Manifest(), &order.Document); !complete {
		return err
	}
	switch err := r.client.Order(ctx, r.office, order); {
	case errors.Is(err, api.ErrRefused):
		return fmt.Errorf("%s did not cancel the credential of resident %v and nothing has changed: %w", c.Office, r, err)
	case err != nil:
		return fmt.Errorf("it is not known whether %s has cancelled the credential; `referendum voted` will tell: %w", c.Office, err)
	}
	fmt.Printf("%s has cancelled the credential of resident %v with the cause %q.\n", c.Office, r, c.Cause)
	if len(r.Voted) > 0 {
		fmt.Printf("The resident's vote in %s stands.\n", strings.Join(r.Voted, ", "))
	}
	if c.Cause == record.Lost {
		fmt.Printf("The letter %s is now good. Hand it to the resident unopened.\n", c.Replacement)
	}
	return nil
}
