package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/officials/setup"
	"referendum/internal/transport"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

type verifyCmd struct {
	File     string        `arg:"" help:"Your receipts, from the vote command or the voting page; or a proof, which is checked offline."`
	Manifest string        `placeholder:"FILE" help:"The frozen manifest. An archive must hold the same one. Without an archive, the default is manifest."`
	Archive  string        `type:"existingdir" placeholder:"DIR" help:"Check against this archive, offline, and not against the offices."`
	Wait     time.Duration `help:"Keep asking for this long if there is no total yet, and then ask the offices above yours directly."`
	Proofs   string        `placeholder:"DIR" help:"Also write each ballot's proof into this directory."`
	Code     string        `placeholder:"CODE" help:"The code on your letter, which unlocks a file from the voting page. Without it, the code is read from standard input."`
	Evidence string        `placeholder:"FILE" help:"Also write the receipts without their lock and their choices, to show them to others."`
}

func (*verifyCmd) Help() string {
	return `Follows each ballot from its office's sealed log up to the total. Your office is asked for your whole batch, so it cannot tell which ballot is yours.

Once the servers have gone on to another vote, give the archive of this one.

Exits with 0 if every ballot is counted, 2 if one is not, and 3 if that is not known yet.`
}

func (c *verifyCmd) Run(ctx context.Context) error {
	m, archive, err := c.open()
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
		return printVerification(m, &record.Receipt{Cast: record.Cast{Ballot: proof.Ballot}, Statement: proof.Seals[0]}, found, nil)
	}
	receipts, err := voter.OpenReceipts(m, file)
	if errors.Is(err, voter.ErrLocked) {
		receipts, err = c.unlock(ctx, m, file)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if c.Evidence != "" {
		if err := native.WriteReceipts(m, c.Evidence, voter.EncodeEvidence(m, receipts)); err != nil {
			return err
		}
	}
	return c.follow(ctx, m, archive, receipts)
}

func (c *verifyCmd) unlock(ctx context.Context, m *federation.Manifest, locked []byte) ([]*record.Receipt, error) {
	config, err := voterOf(ctx, m, c.Code)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", voter.ErrLocked, err)
	}
	file, err := config.UnlockReceipts(locked)
	if err != nil {
		return nil, err
	}
	return voter.OpenReceipts(m, file)
}

// open returns the manifest, and the archive if one is given.
func (c *verifyCmd) open() (*federation.Manifest, *audit.Archive, error) {
	if c.Archive == "" {
		m, err := setup.ReadManifest(cmp.Or(c.Manifest, "manifest"))
		return m, nil, err
	}
	archive, err := openArchive(c.Archive, c.Manifest)
	if err != nil {
		return nil, nil, err
	}
	fmt.Fprintf(stdout, "From the archive of the vote with the fingerprint %s\n", archive.Manifest().Fingerprint())
	return archive.Manifest(), archive, nil
}

func (c *verifyCmd) follow(ctx context.Context, m *federation.Manifest, archive *audit.Archive, receipts []*record.Receipt) (verdict error) {
	var findings []voter.Finding
	if archive != nil {
		findings = voter.VerifyArchived(ctx, archive, receipts)
	} else {
		findings = voter.VerifyAll(ctx, m, receipts, native.Transport{Manifest: m}, nil, c.Wait)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	var unwritten error
	for i, found := range findings {
		err := printVerification(m, receipts[i], found.Verification, found.Err)
		if verdict == nil || errors.Is(err, errNotCounted) || err != nil && errors.Is(verdict, errNotCountedYet) {
			verdict = err
		}
		unwritten = cmp.Or(unwritten, c.keep(m, found.Verification))
	}
	return cmp.Or(unwritten, verdict)
}

func (c *verifyCmd) keep(m *federation.Manifest, found voter.Verification) error {
	if c.Proofs == "" || found.Proof == nil {
		return nil
	}
	if err := os.MkdirAll(c.Proofs, durable.SecretDir); err != nil {
		return err
	}
	path := filepath.Join(c.Proofs, m.Referenda[found.Proof.Ballot.Referendum].ID+".proof")
	left, err := native.WriteProof(m, path, found)
	if left {
		fmt.Fprintf(stdout, "  %s shows more than this, and is left as it is\n", path)
	}
	return err
}

var (
	errNotCounted    = exitError{"not counted", exitNo}
	errNotCountedYet = exitError{"not known yet", exitNotKnown}
)

// ballotWords names a receipt's referendum, and its choice if the receipt shows that.
func ballotWords(m *federation.Manifest, receipt *record.Receipt) string {
	referendum := &m.Referenda[receipt.Cast.Referendum]
	choice, err := receipt.Choice(m)
	if err != nil {
		return referendum.ID + ": an encrypted choice"
	}
	return choiceWords(referendum, choice)
}

func receiptWords(receipt *record.Receipt) string {
	switch {
	case receipt.Held():
		return "lodged, and held"
	case receipt.Lodged != nil:
		return "lodged, and saved"
	}
	return "saved"
}

// printVerification returns nil if the ballot is counted.
func printVerification(m *federation.Manifest, receipt *record.Receipt, found voter.Verification, err error) error {
	name := func(office int) string { return m.Offices[office].FullName() + " (" + m.Offices[office].ID + ")" }
	if m.IsTest(receipt.Cast.Referendum) {
		fmt.Fprintln(stdout, testWords)
	}
	fmt.Fprintf(stdout, "%s\n  %s by %s\n", ballotWords(m, receipt), receiptWords(receipt), name(receipt.Statement.Office))
	for _, seal := range found.Seals {
		fmt.Fprintf(stdout, "  among the %d ballots of %s, seal %x\n", seal.Saved(), name(seal.Office), seal.Hash[:8])
	}
	switch {
	case errors.Is(err, voter.ErrReceipt):
		fmt.Fprintf(stdout, "  %v. --evidence writes a copy without the secret, which can still be followed.\n", err)
		return err
	case errors.Is(err, voter.ErrBroken):
		fmt.Fprintf(stdout, "  NOT COUNTED: %v. Keep the receipt. --evidence writes a copy to show to others.\n", err)
		return errNotCounted
	case found.Standing == voter.Uncounted:
		fmt.Fprintf(stdout, "  not counted in the total: %s was recorded as failed\n", name(found.Office))
		return errNotCounted
	case found.Standing == voter.Withdrawn:
		fmt.Fprintf(stdout, "  not counted: the sealed log of %s shows that officials cancelled this code, as they do for a paper ballot or a lost letter. If you did not ask for that, tell your office.\n", name(found.Office))
		return errNotCounted
	case found.Standing == voter.Reinstated:
		fmt.Fprintf(stdout, "  not counted: the sealed log of %s shows that officials cancelled this code, and later undid that. If you cast this ballot after they undid it, it should have counted: keep the receipt, and tell the organiser.\n", name(found.Office))
		return errNotCounted
	case found.Standing == voter.VoteWithdrawn:
		fmt.Fprintf(stdout, "  officials withdrew the vote at %s. If it is held again, this ballot does not count in it, so vote again.\n", name(found.Office))
		return errNotCounted
	case found.Standing == voter.BelowFloor:
		fmt.Fprintf(stdout, "  not counted: fewer than %d voted on this question at %s, so no ballot there could be kept secret. Its sealed log lists you as not served.\n", m.Mixing.Floor, name(found.Office))
		return errNotCounted
	case errors.Is(err, api.ErrOtherVote):
		fmt.Fprintf(stdout, "  not known here: %v. Ask the organiser for the archive of this vote, and give it with --archive.\n", err)
		return errNotCountedYet
	case errors.Is(err, transport.ErrWrongKey):
		fmt.Fprintf(stdout, "  not known here: %v. If the servers have gone on to another vote, give the archive of this one with --archive.\n", err)
		return errNotCountedYet
	case err != nil:
		fmt.Fprintf(stdout, "  not known yet: no seal could be had from %s: %v\n", name(found.Office), err)
		return errNotCountedYet
	case found.Closing != nil:
		fmt.Fprintf(stdout, "  not known yet: it is in the log that %s has signed, whose %d ballots are not counted so far\n", name(found.Office), found.Closing.Saved)
		return errNotCountedYet
	case found.Standing == voter.Pending:
		fmt.Fprintf(stdout, "  not known yet: there is no seal from %s so far\n", name(found.Office))
		return errNotCountedYet
	}
	fmt.Fprintf(stdout, "  counted in the total of %s\n", name(found.Office))
	if slices.ContainsFunc(found.Seals, func(s *record.SignedSeal) bool { return s.Withdrawn > 0 }) {
		fmt.Fprintln(stdout, "  officials withdrew the vote at other offices: the results say whether it has an outcome")
	}
	if found.Proof == nil {
		fmt.Fprintln(stdout, "  provided that the voter's device made it properly, which only the voter's own copy shows")
	}
	return nil
}
