package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/voter"
	"referendum/voter/native"
)

type voteCmd struct {
	Choices  []string      `arg:"" optional:"" placeholder:"REFERENDUM=OPTION" help:"Your choices, as in rail=yes. Give none to list your questions, or to finish an earlier visit."`
	NoAnswer []string      `placeholder:"REFERENDUM" help:"Cast a final ballot for no answer in these referenda. One that you only leave out stays open to you, but needs another batch."`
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
	wallet, err := openWallet(config, store)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Wallet, err)
	}
	if err := c.keepChoices(&config); err != nil {
		return err
	}
	if c.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Timeout)
		defer cancel()
	}
	noteLeftOut(os.Stderr, config, wallet)
	results, err := voter.Vote(ctx, config, native.Transport{Manifest: m}, store, narrate(os.Stderr, m, c.Wallet+".ics"))
	switch {
	case errors.Is(err, voter.ErrNoChoice):
		printQuestions(ctx, config)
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
	if config, err = voterOf(m, c.Code); err != nil {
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
	for _, id := range c.NoAnswer {
		referendum, found := m.ReferendumIndex(id)
		if !found || !m.Offices[config.Office].Holds(referendum) {
			return config, fmt.Errorf("--no-answer: %q is not one of your referenda", id)
		}
		if choice, chosen := config.Choices[referendum]; chosen && choice != voter.NoAnswer {
			return config, fmt.Errorf("both an option and no answer were chosen in %s", id)
		}
		config.Choices[referendum] = voter.NoAnswer
	}
	return config, nil
}

func openWallet(config voter.Config, store voter.Store) (*voter.Wallet, error) {
	saved, err := store.Load()
	if err != nil {
		return nil, err
	}
	return config.OpenWallet(saved)
}

// checkReceiptsFile keeps the receipts from replacing a wallet, or any other file.
func (c *voteCmd) checkReceiptsFile(m *federation.Manifest) error {
	switch resolved, err := native.Resolve(c.Receipts); {
	case err != nil:
		return err
	case resolved == c.Wallet:
		return errors.New("the wallet and the receipts need a file each")
	}
	return checkReplaceable(m, c.Receipts)
}

// checkReplaceable accepts a file that is missing, is empty, or holds receipts of this vote.
func checkReplaceable(m *federation.Manifest, path string) error {
	file, err := native.ReadFile(path, voter.MaxReceiptsSize)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(file) == 0 {
		return nil
	}
	if _, err := voter.OpenReceipts(m, file); err != nil {
		return fmt.Errorf("%s holds something other than plain receipts of this vote: give the receipts another name", path)
	}
	return nil
}

func writeReceipts(m *federation.Manifest, path string, receipts []byte) error {
	if err := checkReplaceable(m, path); err != nil {
		return err
	}
	return native.ReplaceFile(path, receipts)
}

// voterOf reads the code from standard input if none is given.
func voterOf(m *federation.Manifest, code string) (voter.Config, error) {
	if code == "" {
		if term.IsTerminal(int(os.Stdin.Fd())) {
			fmt.Fprint(os.Stderr, "The code on your letter: ")
		}
		line := bufio.NewScanner(os.Stdin)
		line.Scan() // no line is an empty code, which is refused as too short
		code = line.Text()
	}
	credential, err := federation.ParseCredential(code)
	if err != nil {
		return voter.Config{}, err
	}
	return voter.NewConfig(m, credential)
}

func (c *voteCmd) choicesFile() string { return c.Wallet + ".choices" }

// keepChoices stores the choices until they have their answers. If none are
// given, it takes those of an earlier visit that was still waiting.
func (c *voteCmd) keepChoices(config *voter.Config) error {
	saved, err := native.ReadFile(c.choicesFile(), voter.MaxWalletSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	earlier := *config
	if err := earlier.RecallChoices(saved); err != nil {
		return fmt.Errorf("%s: %w", c.choicesFile(), err)
	}
	if len(config.Choices) == 0 {
		config.Choices = earlier.Choices
		return nil
	}
	return native.ReplaceFile(c.choicesFile(), config.EncodeChoices())
}

func (c *voteCmd) conclude(config voter.Config, results []voter.Result) error {
	var verdict error
	if !slices.ContainsFunc(results, func(r voter.Result) bool { return r.State != voter.Saved && r.Err == nil }) {
		_ = os.Remove(c.choicesFile()) // choices that are left over only lead to the same answers
	}
	for _, result := range results {
		printResult(config, result)
		switch {
		case result.State == voter.NotKnown:
			verdict = exitError{"not known yet: run the same command again to find out, even after the close", exitNotKnown}
		case result.State == voter.Saved || verdict != nil:
		case result.Err == nil:
			verdict = exitError{"not saved: your choices are kept, so run the command again before last call", exitNo}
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

// An exitError ends the program with a status of its own.
type exitError struct {
	text string
	code int
}

func (e exitError) Error() string { return e.text }
func (e exitError) ExitCode() int { return e.code }
