package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
	"referendum/record"
)

// deskFlags are those of a clerk's commands about residents.
type deskFlags struct {
	Office   string `required:"" placeholder:"ID" help:"The resident's office."`
	PollBook string `default:"pollbook.csv" placeholder:"FILE" help:"The office's poll book, from roll import (default: ${default})."`
	errand
}

// allowDeskBook takes the desk's book where there is no poll book, as in a clerk's own folder.
// An admission must not, since it needs the files that lie beside the poll book.
func (f *deskFlags) allowDeskBook() {
	if _, err := os.Stat(residents.DeskbookName); err == nil && f.PollBook == residents.PollbookName {
		f.PollBook = usualBook()
	}
}

// A desk is a clerk's poll book, and the way to the office.
type desk struct {
	book    *clerk.PollBook
	office  int
	client  *remote.Client
	timeout time.Duration
}

// open reads the rows of some ids from the poll book.
func (f *deskFlags) open(ids ...string) (*desk, error) {
	m, err := setup.ReadManifest(f.Manifest)
	if err != nil {
		return nil, err
	}
	d := &desk{timeout: f.Timeout}
	if d.office, err = setup.FindOffice(m, f.Office); err != nil {
		return nil, err
	}
	if d.book, err = clerk.ReadPollBook(f.PollBook, ids...); err != nil {
		return nil, err
	}
	d.client = remote.NewClient(m, remote.ClientConfig{Official: true})
	return d, nil
}

func (d *desk) look(ctx context.Context, row clerk.Row) (clerk.Standing, error) {
	ctx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	return clerk.Look(ctx, d.client, d.office, row.Key)
}

// withResident opens the desk for one resident, who is given by id.
func (f *deskFlags) withResident(ctx context.Context, id string, use func(*desk, clerk.Row, clerk.Standing) error) error {
	f.allowDeskBook()
	d, err := f.open(id)
	if err != nil {
		return err
	}
	defer d.client.Close()
	row, err := d.book.Find(id)
	if err != nil {
		return err
	}
	standing, err := d.look(ctx, row)
	if err != nil {
		return err
	}
	return use(d, row, standing)
}

type votedCmd struct {
	Resident string `arg:"" help:"The resident's id in the poll book."`
	deskFlags
}

func (c *votedCmd) Run(ctx context.Context) error {
	return c.withResident(ctx, c.Resident, c.print)
}

func (c *votedCmd) print(d *desk, row clerk.Row, standing clerk.Standing) error {
	fmt.Fprintf(stdout, "Resident %v, of %s\n", row, c.Office)
	m := d.client.Manifest()
	words := map[clerk.State]string{
		clerk.HasVoted:    "has voted",
		clerk.IsHeld:      "has cast a ballot, which is held until enough others have; cancelling the letter withdraws it",
		clerk.WasDropped:  "has cast a ballot, which does not count, since too few did",
		clerk.HasNoVote:   "has no vote",
		clerk.IsOwedPaper: "is registered for paper, but got no ballot in the withdrawn vote; " + standing.StillOwed(row),
		clerk.IsOnPaper:   "has not voted online, and is registered for paper",
		clerk.HasNotVoted: "has not voted",
	}
	for _, referendum := range m.Offices[d.office].Questions() {
		fmt.Fprintf(stdout, "  %s: %s\n", m.Referenda[referendum].ID, words[standing.In(m, row, referendum)])
	}
	for _, order := range standing.Cancellations {
		fmt.Fprintf(stdout, "  a credential was cancelled, with the cause %q\n", order.Cancel.Cause)
		if order.Cancel.Cause == record.Moved {
			fmt.Fprintf(stdout, "  %s\n", departureOf(m, order))
		}
	}
	if standing.Reinstated > 0 {
		fmt.Fprintf(stdout, "  cancellations that were undone: %d\n", standing.Reinstated)
	}
	if federation.IsPaperKey(row.Key) {
		fmt.Fprintln(stdout, "  votes on paper, as in the vote that this one corrects")
	}
	if _, ended := standing.Ended(); ended {
		fmt.Fprintln(stdout, "  has no credential any more")
	}
	return nil
}
