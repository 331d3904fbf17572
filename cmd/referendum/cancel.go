package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/setup"
	"referendum/record"
)

type cancelCmd struct {
	Resident string `arg:"" optional:"" help:"The resident's id in the poll book."`
	List     string `placeholder:"FILE" help:"In place of one resident: a CSV file or workbook with a column id."`
	deskFlags
	Cause       record.Cause `required:"" enum:"lost,paper,died,other,moved" placeholder:"CAUSE" help:"One of ${enum}. It is published."`
	Replacement string       `placeholder:"ID" help:"For a lost letter: the id on the letter of the reserve that the resident gets."`
	To          string       `placeholder:"ID" help:"For a move: the office that will admit the resident."`
	Referendum  []string     `placeholder:"ID" help:"For paper, if a referendum has closed or the resident has voted in it: each of the others (default: all of the resident's)."`
	Sent        string       `placeholder:"FILE" help:"This desk's record of what it has sent (default: the poll book's name with .sent)."`
	signing
}

func (c *cancelCmd) Run(ctx context.Context) error {
	switch {
	case (c.Resident == "") == (c.List == ""):
		return errors.New("name one resident, or give a --list")
	case (c.Cause == record.Lost) != (c.Replacement != ""):
		return errors.New("--cause lost needs a --replacement, and no other cause takes one")
	case (c.Cause == record.Moved) != (c.To != ""):
		return errors.New("--cause moved needs --to, and no other cause takes it")
	case c.Cause == record.Lost && c.List != "":
		return errors.New("lost letters are replaced one at a time")
	case c.Cause != record.Paper && c.Referendum != nil:
		return errors.New("only --cause paper takes --referendum: a credential is cancelled for all that are open")
	}
	c.allowDeskBook()
	d, rows, err := c.openRows()
	if err != nil {
		return err
	}
	defer d.client.Close()
	sent, err := clerk.OpenSent(ctx, cmp.Or(c.Sent, c.PollBook+clerk.SentSuffix), func() {
		fmt.Fprintln(os.Stderr, "Waiting for another cancel at this desk. A second desk in one folder gives a --sent of its own.")
	})
	if err != nil {
		return fmt.Errorf("the desk's record, whose place --sent can name: %w", err)
	}
	defer sent.Close()
	ground, err := c.ground(d)
	if err != nil {
		return err
	}
	canceller := clerk.Canceller{Client: d.client, Office: d.office, Sent: sent, Timeout: c.Timeout}
	all, err := canceller.Prepare(ctx, rows, ground, c.Referendum == nil)
	if err != nil {
		return err
	}
	var documents []*record.Document
	for _, one := range all {
		if one.Err == nil && !one.Order.Complete() {
			documents = append(documents, &one.Order.Document)
		}
	}
	if len(documents) > 0 {
		if complete, err := c.sign(d.client.Manifest(), documents...); err == nil && !complete && c.Cause == record.Paper {
			return errors.New("nothing is cancelled yet, so hand out no paper ballot")
		} else if !complete {
			return err
		}
	}
	if err := canceller.Send(ctx, all); err != nil {
		return err
	}
	var closed []int
	if c.Cause == record.Paper && slices.ContainsFunc(all, func(one clerk.Cancellation) bool { return one.Earlier }) {
		closed = canceller.Closed(context.WithoutCancel(ctx))
	}
	return c.report(d, all, sent, closed)
}

// openRows finds the residents. An id that is not in the poll book stops all of them.
func (c *cancelCmd) openRows() (*desk, []clerk.Row, error) {
	if c.List == "" {
		d, err := c.open(c.Resident, c.Replacement)
		if err != nil {
			return nil, nil, err
		}
		row, err := d.book.Find(c.Resident)
		return d, []clerk.Row{row}, err
	}
	list, err := clerk.ReadList(c.List)
	if err != nil {
		return nil, nil, err
	}
	others, err := list.KeepBook(c.PollBook)
	if err != nil {
		return nil, nil, err
	}
	if others > 0 {
		fmt.Printf("Passed over: %d of the residents in %s, who are in other poll books. Run this with each of those too.\n", others, c.List)
	}
	d, err := c.open(list.IDs()...)
	if err != nil {
		return nil, nil, err
	}
	rows, notes, err := list.Rows(d.book)
	for _, note := range notes {
		fmt.Println(note)
	}
	return d, rows, err
}

func (c *cancelCmd) ground(d *desk) (g clerk.Ground, err error) {
	g.Cause = c.Cause
	switch m := d.client.Manifest(); c.Cause {
	case record.Lost:
		g.Spare, err = d.book.Find(c.Replacement)
	case record.Paper:
		g.Paper, err = findLanes(m, d.office, c.Referendum)
	case record.Moved:
		g.To, err = setup.FindOffice(m, c.To)
	}
	return g, err
}

// findLanes returns the lanes of some referenda's ids, or all of the office's if there are none.
func findLanes(m *federation.Manifest, index int, ids []string) (federation.Lanes, error) {
	office := &m.Offices[index]
	if ids == nil {
		return office.QuestionLanes(), nil
	}
	referenda, err := readEach(ids, func(id string) (int, error) {
		referendum, err := findReferendum(m, id)
		if err == nil && !office.Holds(referendum) {
			err = fmt.Errorf("%s takes no part in %s", office.ID, id)
		}
		return referendum, err
	})
	return office.LanesOf(referenda...), err
}

func (c *cancelCmd) report(d *desk, all []clerk.Cancellation, sent *clerk.Sent, closed []int) error {
	signal.Ignore(syscall.SIGPIPE) // a closed pipe is an error of the write, after which the record can be put right
	failed := 0
	for _, one := range all {
		var err error
		switch {
		case one.Err == nil:
			err = sent.Tell(one.Order, os.Stdout, c.done(d, one, closed))
		case c.List == "":
			return fmt.Errorf("resident %v: %w", one.Row, one.Err)
		default:
			failed++
			_, err = fmt.Printf("NOT DONE for resident %v: %v\n", one.Row, one.Err)
		}
		if err != nil {
			return fmt.Errorf("nothing could be said of resident %v and those who follow; run this again at this desk: %w", one.Row, err)
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of the %d residents are marked NOT DONE above, and must get no paper ballot on this run's word", failed, len(all))
	}
	return nil
}

// done returns what the clerk is told of an order that took effect.
func (c *cancelCmd) done(d *desk, one clerk.Cancellation, closed []int) []byte {
	text := fmt.Appendf(nil, "%s has cancelled the credential of resident %v, with the cause %q.\n", c.Office, one.Row, c.Cause)
	if len(one.Voted) > 0 {
		text = fmt.Appendf(text, "  The resident's vote in %s stands.\n", strings.Join(one.Voted, ", "))
	}
	m := d.client.Manifest()
	for _, referendum := range one.Withdraws(m) {
		text = fmt.Appendf(text, "  The resident's held ballot in %s is withdrawn, and does not count.\n", m.Referenda[referendum].ID)
	}
	for referendum, due := range one.Ballots(m, closed) {
		switch r := &m.Referenda[referendum]; due {
		case clerk.NoLongerDue:
			text = fmt.Appendf(text, "  Voting on %s has closed since, so there is no paper ballot for it.\n", r.ID)
		case clerk.DueAtOpening:
			text = fmt.Appendf(text, "  The paper ballot for %s is due when it opens, at %s, and not before.\n", r.ID, r.Opens.Local().Format(time.RFC3339))
		case clerk.DueNow:
			text = fmt.Appendf(text, "  Hand out the paper ballot for %s.\n", r.ID)
		}
	}
	if c.Cause == record.Moved {
		text = fmt.Appendf(text, "  %s\n", departureOf(m, one.Order))
	}
	if c.Cause == record.Lost {
		text = fmt.Appendf(text, "  The letter %s is now good. Hand it to the resident unopened.\n", c.Replacement)
		if len(one.Withdraws(m)) > 0 {
			text = fmt.Appendln(text, "  Tell the resident to vote again with it.")
		}
	}
	return text
}
