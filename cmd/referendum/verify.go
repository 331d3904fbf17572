package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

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
	File      string        `arg:"" optional:"" help:"Your receipts, from the vote command or the voting page; or a proof, which is checked offline."`
	Manifest  string        `placeholder:"FILE" help:"The frozen manifest. An archive must hold the same one. Without an archive, the default is manifest."`
	Archive   string        `type:"existingdir" placeholder:"DIR" help:"Check against this archive, offline, and not against the offices."`
	Wait      time.Duration `help:"Keep asking for this long if there is no total yet, and then ask the offices above yours directly."`
	Proofs    string        `placeholder:"DIR" help:"Also write each ballot's proof into this directory."`
	Code      string        `placeholder:"CODE" help:"The code on your letter. It unlocks a file from the voting page, and is read from standard input if such a file needs it. If the receipts show their choices, it also proves that the ballots are your own."`
	CheckCode string        `placeholder:"CODE" help:"The check code that your device showed, or several with commas between them. With the code on your letter, it proves that the ballots of receipts that show no choice are your own."`
	Evidence  string        `placeholder:"FILE" help:"Also write the receipts without their lock and their choices, to show them to others."`
}

func (*verifyCmd) Help() string {
	return `Follows each ballot from its office's sealed log up to the total. Your office is asked for your whole batch, so it cannot tell which ballot is yours.

Receipts alone show that a ballot is counted. With --check-code they also show that it is your own. The check-choice command shows what it says.

Once the servers have gone on to another vote, give the archive of this one.

If you did not vote, give only --archive. It then shows whether anybody voted in your name, and exits with 0 if nobody did, and with 2 if your code was used.

Exits with 0 if every ballot is counted, 2 if one is not, and 3 if that is not known yet, or if you give a code, and the ballots are not shown to be your own.`
}

func (c *verifyCmd) Run(ctx context.Context) error {
	m, archive, err := c.open()
	if err != nil {
		return err
	}
	if c.File == "" {
		return c.checkUnused(ctx, archive)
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
		verdict := printVerification(m, &record.Receipt{Cast: record.Cast{Ballot: proof.Ballot}, Statement: proof.Seals[0]}, false, found, nil)
		return cmp.Or(verdict, c.unproven(m, []bool{false}))
	}
	receipts, own, err := c.openReceipts(ctx, m, file)
	if errors.Is(err, record.ErrNotOwn) {
		return fmt.Errorf("%s: %w. If the code is the one on your letter, and your device gave you this file, that device has cheated: tell your office", c.File, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if err := c.recognise(ctx, m, receipts, own); err != nil {
		return err
	}
	if c.Evidence != "" {
		if err := native.WriteReceipts(m, c.Evidence, voter.EncodeEvidence(m, receipts)); err != nil {
			return err
		}
	}
	return cmp.Or(c.follow(ctx, m, archive, receipts, own), c.unproven(m, own))
}

// recognise marks as own each ballot whose token follows from the voter's two codes, if she has given a check code.
func (c *verifyCmd) recognise(ctx context.Context, m *federation.Manifest, receipts []*record.Receipt, own []bool) error {
	if c.CheckCode == "" {
		return nil
	}
	codes, err := record.ParseCheckCodes(c.CheckCode)
	if err == nil && strings.TrimSpace(c.Code) == "" {
		c.Code, err = ask(ctx, codePrompt)
	}
	if err != nil {
		return err
	}
	config, err := voterOfCode(m, c.Code)
	for i := 0; i < len(receipts) && err == nil; i++ {
		own[i] = own[i] || record.FollowsFrom(m, receipts[i], &config.Key, codes)
	}
	return err
}

// unproven fails if the voter has given a code, and a ballot has not been shown to be her own.
// A receipt that has forgotten its choice shows that only with the check code, and one of an older vote never.
func (c *verifyCmd) unproven(m *federation.Manifest, own []bool) error {
	if c.CheckCode == "" && strings.TrimSpace(c.Code) == "" || m.Version < federation.LineageVersion || !slices.Contains(own, false) {
		return nil
	}
	return exitError{"not known: nothing shows that these ballots are your own. That takes your receipts, and --check-code with the check code of each of your visits. If you gave those, tell your office", exitNotKnown}
}

// openReceipts also says of each receipt whether it proves that its ballot is the voter's own.
func (c *verifyCmd) openReceipts(ctx context.Context, m *federation.Manifest, file []byte) (receipts []*record.Receipt, own []bool, err error) {
	var config voter.Config
	switch receipts, err = voter.OpenReceipts(m, file); {
	case errors.Is(err, voter.ErrLocked):
		if c.Code == "" {
			if c.Code, err = ask(ctx, codePrompt); err != nil {
				return nil, nil, err
			}
		}
		if config, err = voterOfCode(m, c.Code); err != nil {
			return nil, nil, fmt.Errorf("%w: %w", voter.ErrLocked, err)
		}
		if file, err = config.UnlockReceipts(file); err == nil {
			receipts, err = voter.OpenReceipts(m, file)
		}
	case err == nil:
		// A script that checks a plain file may use its standard input for something else, so only a person is asked.
		if c.Code == "" && slices.ContainsFunc(receipts, (*record.Receipt).ShowsChoice) && term.IsTerminal(int(os.Stdin.Fd())) {
			c.Code, err = ask(ctx, "The code on your letter, or nothing if these receipts are not yours: ")
		}
		if strings.TrimSpace(c.Code) == "" {
			return receipts, make([]bool, len(receipts)), err
		}
		config, err = voterOfCode(m, c.Code)
	}
	own = make([]bool, len(receipts))
	for i := 0; i < len(receipts) && err == nil; i++ {
		own[i], err = config.Owns(receipts[i])
	}
	return receipts, own, err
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

func (c *verifyCmd) follow(ctx context.Context, m *federation.Manifest, archive *audit.Archive, receipts []*record.Receipt, own []bool) (verdict error) {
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
		err := printVerification(m, receipts[i], own[i], found.Verification, found.Err)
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
func ballotWords(m *federation.Manifest, receipt *record.Receipt, own bool) string {
	referendum := &m.Referenda[receipt.Cast.Referendum]
	choice, err := receipt.Choice(m)
	switch {
	case err != nil && own:
		return referendum.ID + ": an encrypted choice"
	case err != nil:
		return referendum.ID + ": an encrypted choice, on a ballot that may be anybody's"
	case !own:
		return choiceWords(referendum, choice) + ", on a ballot that may be anybody's"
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
func printVerification(m *federation.Manifest, receipt *record.Receipt, own bool, found voter.Verification, err error) error {
	name := func(office int) string { return m.Offices[office].FullName() + " (" + m.Offices[office].ID + ")" }
	if m.IsTest(receipt.Cast.Referendum) {
		fmt.Fprintln(stdout, testWords)
	}
	fmt.Fprintf(stdout, "%s\n  %s by %s\n", ballotWords(m, receipt, own), receiptWords(receipt), name(receipt.Statement.Office))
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
	case errors.Is(err, voter.ErrDisplaced):
		fmt.Fprintf(stdout, "  NOT COUNTED: %v. Tell your office.\n", err)
		return errNotCounted
	case found.Standing == voter.Uncounted:
		fmt.Fprintf(stdout, "  not counted in the total: %s was recorded as failed\n", name(found.Office))
		return errNotCounted
	case found.Standing == voter.Withdrawn:
		fmt.Fprintf(stdout, "  not counted: the log of %s shows that officials cancelled this code, as they do for a paper ballot or a lost letter. If you did not ask for that, tell your office.\n", name(found.Office))
		return errNotCounted
	case found.Standing == voter.Reinstated:
		fmt.Fprintf(stdout, "  not counted: the sealed log of %s shows that officials cancelled this code, and later undid that. If you cast this ballot after they undid it, it should have counted: keep the receipt, and tell the organiser.\n", name(found.Office))
		return errNotCounted
	case found.Standing == voter.VoteWithdrawn:
		fmt.Fprintf(stdout, "  officials withdrew the vote at %s. If it is held again, this ballot does not count in it, so vote again.\n", name(found.Office))
		return errNotCounted
	case found.Standing == voter.BelowFloor:
		fmt.Fprintf(stdout, "  not counted: fewer than %d ballots stood together in this question at %s, so yours could not be kept secret. Its sealed log lists you as not served.\n", m.Mixing.Floor, name(found.Office))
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
	if own {
		fmt.Fprintln(stdout, "  this ballot is your own: it was made for your code, and fits no other")
	} else if _, err := receipt.Choice(m); err == nil {
		fmt.Fprintln(stdout, "  This does not show that your vote counts. That takes your code, as --code, and a receipt from release 0.11.0 or later.")
	} else if m.Version >= federation.LineageVersion {
		fmt.Fprintln(stdout, "  Your check code, as --check-code, shows whose ballot this is. Only \"referendum check-choice\" shows what it says.")
	}
	return nil
}
