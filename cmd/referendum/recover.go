package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/recovery"
	"referendum/internal/officials/setup"
)

type recoverCmd struct {
	Office     string `arg:"" help:"The office that waits for its holders."`
	Referendum string `required:"" placeholder:"ID" help:"The referendum that it cannot count."`
	Secrets    string `and:"share" placeholder:"FILE" help:"The backup of a .secrets file of any replica of one of its holders."`
	Closing    string `and:"share" placeholder:"FINGERPRINT" help:"The closing that was announced. Without it, the command only shows the closing."`
	// SecondSum gets a count for an office that has signed two closings. It is off because the
	// two sums can be subtracted. Turn it on only if losing that office's ballots is judged worse
	// than showing those in which the closings differ. See journal/holders.md.
	SecondSum bool `help:"Go on although a holder has recorded another closing. The difference of two sums can show one voter's choice."`
	errand
}

func (*recoverCmd) Help() string {
	return "Use it only if the holders will not come back, and for only one closing of an office in a referendum. " +
		"The office publishes which holder's officials did it."
}

func (c *recoverCmd) Run(ctx context.Context) error {
	m, office, referendum, err := c.find(c.Office, c.Referendum)
	if err != nil {
		return err
	}
	if !m.Offices[office].Municipal() || !m.Offices[office].Holds(referendum) {
		return fmt.Errorf("%s takes no votes in %s", c.Office, c.Referendum)
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true, Patience: c.Timeout / 4})
	defer client.Close()
	found, err := recovery.Examine(ctx, client, office, referendum)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Office, err)
	}
	fingerprint := federation.Fingerprint(found.Closing.Hash(m))
	fmt.Fprintf(stdout, "%s has closed %s with %d ballots.\nClosing: %s\nHolders: %s\nSilent:  %s\n",
		c.Office, c.Referendum, found.Closing.Saved, fingerprint, officeIDs(m, m.Holders(office)), officeIDs(m, found.Silent))
	switch {
	case found.Contradicting != nil && !c.SecondSum:
		return fmt.Errorf("%s has signed two closings, and the other is recorded at %s: to decrypt both can show a voter's choice",
			c.Office, officeIDs(m, found.Contradicting))
	case c.Closing == "":
		fmt.Fprintln(stdout, "Nothing was decrypted. Announce this closing, and then give it with --closing, and a backup with --secrets.")
		return nil
	case !setup.SameFingerprint(c.Closing, fingerprint):
		return errors.New("this is not the closing that you gave: if you typed it right, the office has signed two, and nothing was decrypted")
	}
	backup, err := setup.ReadSecrets(c.Secrets)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	seal, err := found.Recover(ctx, client, backup)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s has sealed its %d ballots, and publishes that the share came from a backup.\n", c.Office, seal.Saved())
	return nil
}

func officeIDs(m *federation.Manifest, offices []int) string {
	if len(offices) == 0 {
		return "none"
	}
	ids := make([]string, len(offices))
	for i, office := range offices {
		ids[i] = m.Offices[office].ID
	}
	return strings.Join(ids, ", ")
}
