package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/internal/officials/succession"
)

type replaceOfficialCmd struct {
	Office string   `arg:"" help:"The official's office."`
	Old    string   `required:"" placeholder:"FILE" help:"The .pub file of the official who leaves."`
	New    string   `required:"" placeholder:"FILE" help:"The successor's .pub file, from keygen."`
	Key    []string `placeholder:"FILE" sep:"none" help:"A signer's .key file. None is needed once the office has logged the replacement."`
	File   string   `placeholder:"FILE" help:"Carries the signatures so far to the next signer, at another machine."`
	errand
}

func (*replaceOfficialCmd) Help() string {
	return "Two of the office's officials sign. If it has only two, the one who stays can sign with two officials of its parent, " +
		"or at the top office with the organiser. This is final: the old key cannot get its seat back in this vote."
}

func (c *replaceOfficialCmd) Run(ctx context.Context) error {
	m, office, err := c.findOffice(c.Office)
	if err != nil {
		return err
	}
	keys, err := readEach([]string{c.Old, c.New}, setup.ReadPublicKey)
	if err != nil {
		return err
	}
	change := succession.Change{Old: keys[0], New: keys[1]}
	signers, err := setup.ReadSigners(m, c.Key)
	if err != nil {
		return err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true, Patience: c.Timeout / 2})
	defer client.Close()
	board, err := client.Board(ctx, office)
	if err != nil {
		return fmt.Errorf("%s must run, since only it can log the replacement: %w", c.Office, err)
	}
	if !change.IsIn(board.Board) {
		next, err := change.Sign(board.Board, signers, c.File)
		if err != nil {
			return err
		}
		if next == nil {
			fmt.Fprintf(stdout, "Signed, and not sent yet, since %s. Hand %s to the next, who runs this same command with their own key.\n", board.Needs(), c.File)
			return nil
		}
		if board, err = succession.Submit(ctx, client, next, c.Timeout); err != nil {
			return err
		}
	}
	if others := succession.OtherSeats(m, office, change.Old); others != nil {
		warn([]string{fmt.Sprintf("the manifest names the old key for %s too, where it counts until it is replaced as well", officeIDs(m, others))})
	}
	return c.announce(ctx, client, board)
}

func (c *replaceOfficialCmd) announce(ctx context.Context, client *remote.Client, board federation.LoggedBoard) error {
	m, appointment := client.Manifest(), setup.AppointmentFile(c.New)
	if err := errors.Join(setup.Appoint(m, appointment, board.Board), setup.NoteReplaced(m, filepath.Dir(c.Manifest), board)); err != nil {
		return fmt.Errorf("%s has logged the replacement, but a file could not be written, so run this again: %w", c.Office, err)
	}
	fmt.Fprintf(stdout, "%s has replaced the official. The successor keeps %s beside the new .key file.\n", c.Office, appointment)
	deliveries := succession.Announce(ctx, client, board, c.Timeout)
	confirmed := printUnconfirmed(m, deliveries)
	fmt.Fprintf(stdout, "The old key is refused at %d of the %d offices that go by it.\n", confirmed, len(deliveries))
	if confirmed < len(deliveries) {
		return errors.New("the offices named above may take the old key until they hear of this from their neighbours; it is safe to run this again")
	}
	return nil
}
