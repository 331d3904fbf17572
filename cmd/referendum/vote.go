package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/term"

	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/protocol"
	"referendum/voter"
	"referendum/voter/native"
)

type voteCmd struct {
	Choices  []string      `arg:"" optional:"" placeholder:"REFERENDUM=OPTION" help:"Your choices, as in rail=yes. Give none to list your questions, or to finish an earlier visit."`
	Manifest string        `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Code     string        `placeholder:"CODE" help:"The code on your letter. Without it, the code is read from standard input, where other users cannot see it."`
	Wallet   string        `placeholder:"FILE" help:"Where to keep your tokens (default: a file for this code in your configuration directory)."`
	Receipts string        `placeholder:"FILE" help:"Where to write your receipts (default: the wallet's name, with .receipts added)."`
	Timeout  time.Duration `help:"Stop waiting after this long (default: wait until there is an answer)."`
}

// The exit statuses of vote and verify, for a sure no and for no answer.
const (
	exitNo       = 2
	exitNotKnown = 3
)

func (*voteCmd) Help() string {
	return `Waits for a batch of other voters, gets tokens that nobody can trace to you, and casts your ballots. You may stop it at any moment: run it again and it carries on.

Exits with 0 if every ballot is saved, 2 if one is not saved, and 3 if one may count and its fate is not known yet.`
}

func (c *voteCmd) Run(ctx context.Context) error {
	config, err := c.config()
	if err != nil {
		return err
	}
	m := config.Manifest
	if c.Wallet == "" {
		dir, err := os.UserConfigDir()
		if err != nil {
			return fmt.Errorf("give --wallet: %w", err)
		}
		id := config.WalletID()
		c.Wallet = filepath.Join(dir, "referendum", fmt.Sprintf("%x.wallet", id[:8]))
	}
	store, err := native.OpenFile(c.Wallet)
	if err != nil {
		return err
	}
	defer store.Close()
	c.Wallet = store.Path()
	c.Receipts = cmp.Or(c.Receipts, c.Wallet+".receipts")
	if err := c.checkReceiptsFile(m); err != nil {
		return err
	}
	if c.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Timeout)
		defer cancel()
	}
	results, err := voter.Vote(ctx, config, native.Transport{Manifest: m}, store, narrate(os.Stderr, m))
	switch {
	case errors.Is(err, voter.ErrNoChoice):
		printQuestions(m, config.Office)
		return exitError{"nothing was chosen; add a choice such as " + exampleChoice(m, config.Office), exitNo}
	case errors.Is(err, voter.ErrWallet):
		return fmt.Errorf("%s: %w", c.Wallet, err)
	case results == nil:
		return err
	case err != nil && ctx.Err() == nil:
		fmt.Fprintln(os.Stderr, "Stopped:", err)
	}
	return c.conclude(config, results)
}

// config checks all that can be checked without the office, so that a mistake
// costs nothing.
func (c *voteCmd) config() (config voter.Config, err error) {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return config, err
	}
	credential, err := federation.ParseCredential(c.code())
	if err != nil {
		return config, err
	}
	if config, err = voter.NewConfig(m, credential); err != nil {
		return config, err
	}
	for _, choice := range c.Choices {
		referendum, option, found := strings.Cut(choice, "=")
		if !found {
			return config, fmt.Errorf("%q is not a choice, such as %s", choice, exampleChoice(m, config.Office))
		}
		if err := config.Choose(referendum, option); err != nil {
			return config, err
		}
	}
	return config, nil
}

// checkReceiptsFile keeps the receipts from replacing a wallet, or any other file.
func (c *voteCmd) checkReceiptsFile(m *federation.Manifest) error {
	switch resolved, err := native.Resolve(c.Receipts); {
	case err != nil:
		return err
	case resolved == c.Wallet:
		return errors.New("the wallet and the receipts need a file each")
	}
	file, err := native.ReadFile(c.Receipts, voter.MaxReceiptsSize)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(file) == 0 {
		return nil
	}
	if _, err := voter.OpenReceipts(m, file); err != nil {
		return fmt.Errorf("%s holds something other than receipts of this vote: give --receipts another name", c.Receipts)
	}
	return nil
}

func (c *voteCmd) code() string {
	if c.Code != "" {
		return c.Code
	}
	if term.IsTerminal(int(os.Stdin.Fd())) {
		fmt.Fprint(os.Stderr, "The code on your letter: ")
	}
	line := bufio.NewScanner(os.Stdin)
	line.Scan() // no line is an empty code, which is refused as too short
	return line.Text()
}

func (c *voteCmd) conclude(config voter.Config, results []voter.Result) error {
	var verdict error
	for _, result := range results {
		printResult(config, result)
		switch {
		case errors.Is(result.Err, voter.ErrWithheld):
			verdict = exitError{"kept back: the same command sends it anyway, alone", exitNotKnown}
		case result.State == voter.NotKnown:
			verdict = exitError{"not known yet: run the same command again to find out, even after the close", exitNotKnown}
		case result.State == voter.Saved || verdict != nil:
		case result.Err == nil:
			verdict = exitError{"not saved: run the same command again before the close", exitNo}
		default:
			verdict = exitError{"not saved", exitNo}
		}
	}
	if receipts := voter.EncodeReceipts(config.Manifest, results); receipts != nil {
		// On a file system that ignores case, only now can it show that they are one file.
		if err := c.checkReceiptsFile(config.Manifest); err != nil {
			return err
		}
		if err := native.ReplaceFile(c.Receipts, receipts); err != nil {
			return fmt.Errorf("the receipts are in the wallet, but could not be copied: %w", err)
		}
		fmt.Printf("Your receipts show how you voted, so keep them private. After the close, check them with:\n"+
			"  referendum verify --manifest %q %q\n", c.Manifest, c.Receipts)
	}
	return verdict
}

func printResult(config voter.Config, result voter.Result) {
	referendum := &config.Manifest.Referenda[result.Referendum]
	fmt.Printf("%s=%s: %s", referendum.ID, referendum.Options[result.Choice], result.State)
	if asked, chosen := config.Choices[result.Referendum]; chosen && asked != result.Choice {
		fmt.Print(" (this is your earlier choice: a ballot cannot be changed)")
	}
	if result.Err != nil {
		fmt.Printf(": %v", result.Err)
	}
	if refusal, _ := errors.AsType[protocol.Refusal](result.Err); refusal.Code == protocol.NotOpen || errors.Is(result.Err, voter.ErrNotOffered) {
		fmt.Printf(" (%s is %s)", referendum.ID, openingHours(referendum))
	}
	fmt.Println()
}

func printQuestions(m *federation.Manifest, office int) {
	fmt.Printf("%s, at %s\nManifest %s\n", m.Name, m.Offices[office].Name, m.Fingerprint())
	for _, i := range m.Offices[office].Referenda {
		r := &m.Referenda[i]
		fmt.Printf("\n%s: %s\n  options: %s\n  %s\n", r.ID, r.Question, strings.Join(r.Options, ", "), openingHours(r))
	}
}

func openingHours(r *federation.Referendum) string {
	return "open from " + r.Opens.Local().Format(time.RFC1123) + " to " + r.Closes.Local().Format(time.RFC1123)
}

func exampleChoice(m *federation.Manifest, office int) string {
	if referenda := m.Offices[office].Referenda; len(referenda) > 0 {
		return m.Referenda[referenda[0]].ID + "=OPTION"
	}
	return "REFERENDUM=OPTION"
}

// narrate prints a line for each new turn of events. It never prints a choice
// or a token, since standard error often ends up in a log.
func narrate(w io.Writer, m *federation.Manifest) func(voter.Progress) {
	said := map[string]bool{} // since things last moved on
	return func(p voter.Progress) {
		line := describe(m, p)
		if line == "" || said[line] {
			return
		}
		if p.Stage == voter.Invited || p.Stage == voter.Queued {
			clear(said)
		}
		said[line] = true
		fmt.Fprintln(w, line)
	}
}

func describe(m *federation.Manifest, p voter.Progress) string {
	switch p.Stage {
	case voter.Joined:
		return "Asked the office for a place in a batch."
	case voter.Queued:
		return fmt.Sprintf("Waiting for other voters: %d here, and a batch needs %d.", p.Count, p.Needed)
	case voter.Invited:
		return "Shuffling with the batch."
	case voter.Resumed:
		return "Carrying on from your last visit."
	case voter.Issued:
		return fmt.Sprintf("Your tokens are hidden among those of %d voters.", p.Count)
	case voter.Deposited:
		return "Leaving your sealed ballots with the relay " + m.ReplicaName(p.Replica) + "."
	case voter.Cast:
		return "Casting through the relay " + m.ReplicaName(p.Replica) + "."
	case voter.LeftOut, voter.Voided:
		return "That shuffle gave you no token, and cost you nothing."
	case voter.Retrying:
		return fmt.Sprintf("%s: %v. Still trying.", m.ReplicaName(p.Replica), p.Err)
	}
	return ""
}

// An exitError ends the program with a status of its own.
type exitError struct {
	text string
	code int
}

func (e exitError) Error() string { return e.text }
func (e exitError) ExitCode() int { return e.code }
