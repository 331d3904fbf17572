package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/pause"
	"referendum/internal/officials/setup"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

type verifyCmd struct {
	File     string        `arg:"" help:"Your receipts, from the vote command or the voting page; or a proof, which is checked offline."`
	Manifest string        `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Wait     time.Duration `help:"Keep asking for this long if there is no total yet."`
	Proofs   string        `placeholder:"DIR" help:"Also write each ballot's proof into this directory."`
}

func (*verifyCmd) Help() string {
	return `Follows each ballot from its office's sealed log up to the total. Your own office is asked only through a relay.

Exits with 0 if every ballot is counted, 2 if one is not, and 3 if that is not known yet.`
}

func (c *verifyCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	file, err := native.ReadFile(c.File, voter.MaxReceiptsSize)
	if err != nil {
		return err
	}
	if proof, err := record.ParseProof(file); err == nil {
		found, err := voter.CheckProof(m, proof, nil)
		if err != nil {
			return fmt.Errorf("%s: %w", c.File, err)
		}
		return printVerification(m, proof.Ballot, proof.Seals[0].Office, found, nil)
	}
	receipts, err := voter.OpenReceipts(m, file)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	return c.follow(ctx, m, receipts)
}

func (c *verifyCmd) follow(ctx context.Context, m *federation.Manifest, receipts []*record.Receipt) (verdict error) {
	until := time.Now().Add(c.Wait)
	for _, receipt := range receipts {
		found, err := verifyUntil(ctx, m, receipt, until)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = printVerification(m, receipt.Cast.Ballot, receipt.Statement.Office, found, err)
		if verdict == nil || errors.Is(err, errNotCounted) {
			verdict = err
		}
		if err := c.keep(m, found.Proof); err != nil {
			return err
		}
	}
	return verdict
}

func verifyUntil(ctx context.Context, m *federation.Manifest, receipt *record.Receipt, until time.Time) (voter.Verification, error) {
	for {
		found, err := voter.Verify(ctx, m, receipt, native.Transport{Manifest: m}, nil)
		if found.Standing != voter.Pending || errors.Is(err, voter.ErrBroken) || time.Now().After(until) {
			return found, err
		}
		if err := pause.For(ctx, time.Second); err != nil {
			return found, err
		}
	}
}

func (c *verifyCmd) keep(m *federation.Manifest, proof *record.Proof) error {
	if c.Proofs == "" || proof == nil {
		return nil
	}
	if err := os.MkdirAll(c.Proofs, durable.SecretDir); err != nil {
		return err
	}
	return native.ReplaceFile(filepath.Join(c.Proofs, m.Referenda[proof.Ballot.Referendum].ID+".proof"), proof.Encode())
}

var (
	errNotCounted    = exitError{"not counted", exitNo}
	errNotCountedYet = exitError{"not known yet", exitNotKnown}
)

// printVerification returns nil if the ballot is counted.
func printVerification(m *federation.Manifest, ballot record.Ballot, office int, found voter.Verification, err error) error {
	name := func(office int) string { return m.Offices[office].Name + " (" + m.Offices[office].ID + ")" }
	referendum := &m.Referenda[ballot.Referendum]
	fmt.Printf("%s=%s\n  saved by %s\n", referendum.ID, referendum.Options[ballot.Choice], name(office))
	for _, seal := range found.Seals {
		fmt.Printf("  among the %d ballots of %s, seal %x\n", seal.Ballots(), name(seal.Office), seal.Hash[:8])
	}
	switch {
	case errors.Is(err, voter.ErrBroken):
		fmt.Printf("  NOT COUNTED: %v. Keep the receipt, which is the evidence.\n", err)
		return errNotCounted
	case found.Standing == voter.Uncounted:
		fmt.Printf("  not counted in the total: %s was recorded as failed\n", name(found.Office))
		return errNotCounted
	case err != nil:
		fmt.Printf("  not known yet: no seal could be had from %s: %v\n", name(found.Office), err)
		return errNotCountedYet
	case found.Standing == voter.Pending:
		fmt.Printf("  not known yet: there is no seal from %s so far\n", name(found.Office))
		return errNotCountedYet
	}
	fmt.Printf("  counted in the total of %s\n", name(found.Office))
	return nil
}
