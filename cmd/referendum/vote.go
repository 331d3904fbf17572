package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/term"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/voter"
	"referendum/voter/native"
)

type voteCmd struct {
	Choices  []string      `arg:"" optional:"" placeholder:"REFERENDUM=OPTION" help:"Your choices, as in rail=yes. Give - to read them from standard input, one a line, after the code. Give none to list your questions, or to finish an earlier visit."`
	NoAnswer []string      `placeholder:"REFERENDUM" help:"Cast a final ballot for no answer in these referenda. One that you only leave out stays open to you."`
	Lodge    bool          `help:"Lodge your ballots at once, and do not wait up to a few seconds to shuffle with other voters. A lodged ballot stays unlinked only while two offices keep their secrets apart."`
	Stay     bool          `help:"If a ballot is held, wait until it is saved or refused. That can take until the close."`
	Manifest string        `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Code     string        `placeholder:"CODE" help:"The code on your letter. Without it, the code is read from standard input, where other users cannot see it."`
	Wallet   string        `placeholder:"FILE" help:"Where to keep your tokens (default: a file for this code in your configuration directory)."`
	Receipts string        `placeholder:"FILE" help:"Where to write your receipts (default: the wallet's name, with .receipts added)."`
	Timeout  time.Duration `help:"Stop waiting after this long (default: wait until there is an answer)."`
}

// The exit statuses of vote and verify, for a sure no, for no answer, and for a ballot that waits for others.
const (
	exitNo       = 2
	exitNotKnown = 3
	exitHeld     = 4
)

func (*voteCmd) Help() string {
	return `Casts ballots that no single office can trace to you. They are shuffled with those of other voters who are there, or else lodged with your office and mixed later. You may stop it at any moment: run it again and it carries on.

Exits with 0 if every ballot is saved, 2 if one is not saved, and 3 if one may count and its fate is not known yet. It exits with 4 if one is held: the office has it, and it is saved without you once enough others have voted.`
}

func (c *voteCmd) Run(ctx context.Context) error {
	config, err := c.config(ctx)
	if err != nil {
		return err
	}
	m := config.Manifest
	config.Room = native.Room(ctx, m)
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
	c.Receipts = cmp.Or(c.Receipts, native.ReceiptsFile(c.Wallet))
	if err := native.CheckOwnFile(c.Wallet, c.Receipts); err != nil {
		return err
	}
	wallet, err := openWallet(config, store)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Wallet, err)
	}
	if err := native.CheckReceiptsFile(m, c.Receipts, wallet); err != nil {
		return err
	}
	if err := native.KeepChoices(c.Wallet, &config); err != nil {
		return err
	}
	if c.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Timeout)
		defer cancel()
	}
	noteLeftOut(os.Stderr, config, wallet)
	results, err := voteAndAsk(ctx, config, store)
	switch {
	case errors.Is(err, voter.ErrNoChoice):
		printQuestions(ctx, config)
		return exitError{"nothing was chosen; add a choice such as " + exampleChoice(config), exitNo}
	case errors.Is(err, voter.ErrWallet):
		return fmt.Errorf("%s: %w", c.Wallet, err)
	case results == nil:
		return err
	case errors.Is(err, voter.ErrNotKept), err != nil && ctx.Err() == nil:
		fmt.Fprintln(os.Stderr, "Stopped:", err)
	}
	kept := !errors.Is(err, voter.ErrNotKept)
	verdict := c.conclude(config, results, kept)
	if stdout.err.Load() != nil {
		fmt.Fprintln(os.Stderr, "The answer could not be printed, so the wallet keeps your choices and any check code. Run the command again to see them.")
	} else if kept {
		forget(config, store, results)
	}
	return verdict
}

// forget erases the choices and the check code from the wallet, now that they are printed. A failure changes no ballot's state.
func forget(config voter.Config, store voter.Store, results []voter.Result) {
	var referenda []int
	for _, result := range results {
		if result.State != voter.NotKnown { // it may yet count, and its check code has not been printed
			referenda = append(referenda, result.Referendum)
		}
	}
	if err := config.Forget(store, referenda...); err != nil {
		fmt.Fprintf(os.Stderr, "The wallet still shows your choices, so run the command again to erase them: %v\n", err)
	}
}

// voteAndAsk votes, and then asks whether the vote is withdrawn, unless the office has just taken every ballot.
func voteAndAsk(ctx context.Context, config voter.Config, store voter.Store) ([]voter.Result, error) {
	transport, tell, recheck := native.Transport{Manifest: config.Manifest}, narrate(os.Stderr, config.Manifest), new(voter.Recheck)
	results, err := voter.Vote(ctx, config, transport, store, func(p voter.Progress) {
		tell(p)
		recheck.Note(p)
	})
	if recheck.IsDue(results) {
		enquiry, unheard := voter.Enquire(ctx, config, transport)
		enquiry.Overrule(results)
		if unheard != nil || enquiry.Unseconded {
			doubt(config, results)
		}
	}
	return results, err
}

// doubt is for results of which no majority has said that the vote still stands. Without a choice, only the wallet calls a ballot held.
func doubt(config voter.Config, results []voter.Result) {
	for i, r := range results {
		if _, chosen := config.Choices[r.Referendum]; r.State == voter.Held && !chosen {
			results[i].Unconfirmed = true
		}
	}
	if slices.ContainsFunc(results, func(r voter.Result) bool { return r.State == voter.Saved }) {
		fmt.Fprintln(os.Stderr, "Too few of your office's servers have answered to say whether the vote still stands.")
	}
}

// gatherChoices moves the choices of the vote command behind its flags, since the parser takes them only in one piece.
func gatherChoices(parser *kong.Kong, args []string) []string {
	if args[0] != "vote" {
		return args
	}
	command := parser.Model.Children[slices.IndexFunc(parser.Model.Children, func(n *kong.Node) bool { return n.Name == args[0] })]
	var flags, choices []string
	for i := 1; i < len(args); i++ {
		switch arg := args[i]; {
		case arg == "--":
			return slices.Concat(args[:1], flags, args[i:i+1], choices, args[i+1:])
		case arg == "-" || !strings.HasPrefix(arg, "-"):
			choices = append(choices, arg)
		case !slices.ContainsFunc(command.Flags, func(f *kong.Flag) bool { return arg == "--"+f.Name && !f.IsBool() }):
			flags = append(flags, arg)
		case i+1 == len(args):
			return args // the parser says that its value is missing
		default:
			flags, i = append(flags, arg, args[i+1]), i+1
		}
	}
	return slices.Concat(args[:1], flags, choices)
}

// config checks all that can be checked without the office, so that a mistake
// costs nothing.
func (c *voteCmd) config(ctx context.Context) (config voter.Config, err error) {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return config, err
	}
	if config, err = voterOf(ctx, m, c.Code); err != nil {
		return config, err
	}
	config.Lodge, config.Stay = c.Lodge, c.Stay
	if err := c.readChoices(ctx, config); err != nil {
		return config, err
	}
	for _, choice := range c.Choices {
		referendum, option, found := strings.Cut(choice, "=")
		if !found {
			return config, fmt.Errorf("%q is not a choice, such as %s", choice, exampleChoice(config))
		}
		if err := config.Choose(referendum, option); err != nil {
			return config, err
		}
	}
	for _, id := range c.NoAnswer {
		referendum, found := m.ReferendumIndex(id)
		if !found || !slices.Contains(config.Referenda(), referendum) {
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

// input is standard input, which has the code and then the choices, unless they are arguments.
var input = bufio.NewScanner(os.Stdin)

// ask returns the next line of input, or nothing if there is none.
func ask(ctx context.Context, prompt string) (string, error) {
	if term.IsTerminal(int(os.Stdin.Fd())) {
		fmt.Fprint(os.Stderr, prompt)
	}
	read := make(chan bool, 1)
	go func() { read <- input.Scan() }()
	select {
	case <-read:
		return input.Text(), input.Err()
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

// voterOf reads the code from standard input if none is given.
func voterOf(ctx context.Context, m *federation.Manifest, code string) (_ voter.Config, err error) {
	if code == "" {
		if code, err = ask(ctx, codePrompt); err != nil {
			return voter.Config{}, err
		}
	}
	return voterOfCode(m, code)
}

const codePrompt = "The code on your letter: "

func voterOfCode(m *federation.Manifest, code string) (voter.Config, error) {
	credential, err := federation.ParseCredential(code)
	if err != nil {
		return voter.Config{}, err
	}
	return voter.NewConfig(m, credential)
}

// readChoices replaces the argument "-" with the lines of standard input, up to an empty one.
func (c *voteCmd) readChoices(ctx context.Context, config voter.Config) error {
	at := slices.Index(c.Choices, "-")
	if at < 0 {
		return nil
	}
	if term.IsTerminal(int(os.Stdin.Fd())) { // a person can still think again
		if enquiry, _ := voter.Enquire(ctx, config, native.Transport{Manifest: config.Manifest}); len(enquiry.BelowFloor) > 0 {
			fmt.Fprintln(os.Stderr, floorWords(config.Manifest, enquiry.BelowFloor...))
		}
	}
	for c.Choices = slices.Delete(c.Choices, at, at+1); ; {
		line, err := ask(ctx, "A choice, or an empty line after the last: ")
		if line = strings.TrimSpace(line); line == "" || err != nil {
			return err
		}
		c.Choices = append(c.Choices, line)
	}
}

// conclude tells the voter the results, which the wallet may not have kept, and writes the receipts.
func (c *voteCmd) conclude(config voter.Config, results []voter.Result, kept bool) error {
	native.DropChoices(c.Wallet, results)
	var verdict error
	for _, result := range results {
		printResult(config, result)
		switch {
		case errors.Is(result.Err, voter.ErrVoteWithdrawn):
			verdict = exitError{"the vote is withdrawn: if it is held again, you must vote again", exitNo}
		case result.State == voter.NotKnown && errors.Is(result.Err, api.ErrOtherVote):
			verdict = exitError{"your office has gone on to another vote: if that corrects this one, vote again with your new letter", exitNotKnown}
		case result.State == voter.NotKnown && result.Receipt != nil && result.Err != nil:
			verdict = exitError{"your office says that it no longer has your ballot: vote again, or contact it if it refuses your code", exitNotKnown}
		case result.State == voter.NotKnown && errors.Is(result.Err, voter.ErrOldVote):
			verdict = exitError{"not known: only the release that ran this vote gives that receipt", exitNotKnown}
		case result.State == voter.Held && result.Unconfirmed:
			verdict = exitError{"your office has not said that it still holds your ballot: run the command again", exitNotKnown}
		case result.State == voter.NotKnown:
			verdict = exitError{"not known yet: run the same command again to find out, even after the close", exitNotKnown}
		case result.State == voter.Saved || result.State == voter.Held || verdict != nil:
		case result.Err == nil:
			verdict = exitError{"not saved: your choices are kept, so run the command again before last call", exitNo}
		case result.Unconfirmed:
			verdict = exitError{"not saved, and stopped before the end: your choices are kept, so run the command again; " +
				"if you were kept out, it leaves your notice until a day after the close", exitNo}
		default:
			verdict = exitError{"not saved", exitNo}
		}
	}
	if slices.ContainsFunc(results, func(r voter.Result) bool { return r.State == voter.Held && !r.Unconfirmed }) {
		printHeld(config.Manifest)
		verdict = cmp.Or[error](verdict, exitError{"held: not saved until enough others have voted", exitHeld})
	}
	printCheckCodes(config.Manifest, results)
	receipts := voter.ReceiptsToKeep(config.Manifest, results)
	if receipts == nil {
		return verdict
	}
	switch err := native.WriteOwnReceipts(&config, c.Receipts, receipts); {
	case err != nil && kept:
		return fmt.Errorf("the receipts are in the wallet, but could not be copied: %w", err)
	case err != nil:
		return fmt.Errorf("the receipts could not be kept anywhere, so run the command again to fetch them: %w", err)
	}
	advice := "Your receipts do not show how you voted. Keep them private all the same. After the close, check them with:"
	if config.Manifest.Version < federation.LineageVersion {
		advice = "Your receipts show how you voted, so keep them private. After the close, check them with your code and:"
	}
	fmt.Fprintf(stdout, "%s\n  referendum verify --manifest %q %q\n", advice, c.Manifest, c.Receipts)
	return verdict
}

// An exitError ends the program with a status of its own.
type exitError struct {
	text string
	code int
}

func (e exitError) Error() string { return e.text }
func (e exitError) ExitCode() int { return e.code }
