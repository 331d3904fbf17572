package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/setup"
	"referendum/record"
	"referendum/sig"
)

type reinstateCmd struct {
	Resident string `arg:"" help:"The resident's id in the poll book."`
	deskFlags
	signing
}

func (c *reinstateCmd) Run(ctx context.Context) error {
	return c.withResident(ctx, c.Resident, func(d *desk, row clerk.Row, standing clerk.Standing) error { return c.undo(ctx, d, row, standing) })
}

func (c *reinstateCmd) undo(ctx context.Context, d *desk, row clerk.Row, standing clerk.Standing) error {
	order, err := standing.Reinstatement(d.client.Manifest(), d.office)
	if err != nil {
		return fmt.Errorf("resident %v: %w", row, err)
	}
	if done, err := d.give(ctx, &c.signing, order); !done {
		return err
	}
	if federation.IsPaperKey(standing.Credential) {
		fmt.Fprintf(stdout, "%s has undone the cancellation of resident %v, who has no letter in this vote.\n", c.Office, row)
	} else {
		fmt.Fprintf(stdout, "%s has undone the cancellation of resident %v, whose letter is good again for all that is still open.\n"+
			"  If a ballot of theirs was held, the cancellation withdrew it, and they must vote again.\n", c.Office, row)
	}
	if len(standing.Paper) > 0 {
		fmt.Fprintf(stdout, "  The resident stays registered for paper in %s, which cannot be undone.\n", strings.Join(standing.Paper, ", "))
	}
	return nil
}

type admitCmd struct {
	Letter     string `arg:"" help:"The id on the letter of the reserve that the resident gets."`
	ID         string `required:"" help:"The resident's id in the register."`
	Name       string `required:"" help:"The resident's name. Neither is published."`
	Moved      string `xor:"origin" placeholder:"DEPARTURE" help:"What cancel --cause moved printed at the office that the resident has left."`
	New        bool   `xor:"origin" help:"In place of --moved: the resident is on no office's roll."`
	NeverMoved bool   `help:"With --new: no other office has admitted this resident, whom a correction of release 0.10.0 has left out."`
	deskFlags
	signing
}

func (c *admitCmd) Validate() error {
	if c.Moved == "" && !c.New {
		return errors.New("give either --moved or --new")
	}
	return nil
}

func (c *admitCmd) Run(ctx context.Context) error {
	lock, err := clerk.LockSupplement(c.PollBook)
	if err != nil {
		return err
	}
	defer lock.Close()
	d, err := c.open()
	if err != nil {
		return err
	}
	defer d.client.Close()
	row, err := d.book.Newcomer(c.Letter, c.ID, c.Name)
	if err != nil {
		return err
	}
	m, admission := d.client.Manifest(), record.Admission{Credential: row.Key}
	if c.New {
		if err = d.book.CheckOnNoRoll(m, row); c.NeverMoved && errors.Is(err, clerk.ErrMayHaveMoved) {
			err = nil
		}
	} else {
		admission.Departure, err = d.departure(ctx, c.Moved)
	}
	if err != nil {
		return err
	}
	order, err := record.NewAdmission(m, d.office, admission)
	if err != nil {
		return err
	}
	order.Dispatch.Sender = row.Sender()
	if done, err := d.give(ctx, &c.signing, order); errors.Is(err, api.ErrRefused) && strings.Contains(err.Error(), record.IssuedWords) {
		return c.repeatWithoutSender(ctx, d, order, row)
	} else if !done {
		return err
	}
	if err := d.book.Add(row); err != nil {
		return fmt.Errorf("the resident is admitted, but is not in the poll book's supplement, so run this again: %w", err)
	}
	fmt.Fprintf(stdout, "%s has admitted resident %v. The letter %s is now good. Hand it to the resident unopened.\n", c.Office, row, c.Letter)
	for i := 0; admission.Departure != nil && i < len(admission.Departure.Used); i++ {
		if referendum := admission.Departure.Used[i]; m.Offices[d.office].Holds(referendum) {
			fmt.Fprintf(stdout, "  It has no vote on %s, since the resident had none left.\n", m.Referenda[referendum].ID)
		}
	}
	return nil
}

// repeatWithoutSender is for a letter that has been issued. The office confirms this form only if 0.9.0 sent it, which named no resident.
func (c *admitCmd) repeatWithoutSender(ctx context.Context, d *desk, order *record.Order, row clerk.Row) error {
	ctx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	order.Dispatch = record.Dispatch{}
	if err := d.client.Order(ctx, d.office, order); err != nil {
		return err
	}
	if err := d.book.Add(row); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s issued the letter %s under an earlier release, which did not note to whom. On your word, this poll book now has it as that of resident %v.\n"+
		"  Hand out no letter. If somebody else got it, delete that row from %s, and admit this resident with another.\n", c.Office, c.Letter, row, c.PollBook+clerk.AddedSuffix)
	return nil
}

// departureOf returns what one office's clerk passes to another's. It is public, and proves nothing by itself.
func departureOf(m *federation.Manifest, move *record.Order) string {
	return fmt.Sprintf("%s can admit the resident with --moved %s/%x", m.Offices[move.Cancel.To].ID, m.Offices[move.Office].ID, move.Cancel.Credential[:])
}

// departure fetches the proof from the office that the resident has left.
func (d *desk) departure(ctx context.Context, name string) (*record.Departure, error) {
	id, digits, _ := strings.Cut(name, "/")
	credential, err := hex.DecodeString(digits)
	if err != nil || len(credential) != len(sig.PublicKey{}) {
		return nil, errors.New("--moved takes an office's id, a slash and 64 characters, as `cancel --cause moved` and `voted` print them")
	}
	from, err := setup.FindOffice(d.client.Manifest(), id)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	departure, err := d.client.Departure(ctx, from, sig.PublicKey(credential))
	if errors.Is(err, api.ErrNotFound) {
		return nil, fmt.Errorf("%s has not cancelled that letter for a move", id)
	}
	return departure, err
}
