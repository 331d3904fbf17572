// Command referendum runs, uses and audits a federated vote. This package only
// reads flags and prints; each command's file calls into the package that does
// the work.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"referendum/internal/base/self"
)

// commands lists every command, in the order of the help text. The groups are
// the keys of audiences.
type commands struct {
	Version kong.VersionFlag `help:"Print the version and exit."`

	Demo            demoCmd            `cmd:"" group:"try" help:"Start a small federation with simulated neighbours, and vote in it yourself."`
	Rehearse        rehearseCmd        `cmd:"" group:"try" help:"Run a whole vote with simulated voters and faults, and check the promises."`
	RehearsePrepare rehearsePrepareCmd `cmd:"" group:"try" help:"Make a scenario's rolls once, for a rehearsal on several machines."`
	RehearseMerge   rehearseMergeCmd   `cmd:"" group:"try" help:"Merge the machines' partial reports into one."`
	RehearseChild   rehearseChildCmd   `cmd:"" hidden:""`

	Vote        voteCmd        `cmd:"" group:"voters" help:"Get tokens, cast your ballots and keep the receipts."`
	CheckChoice checkChoiceCmd `cmd:"" group:"voters" help:"See on a second device what your first one has cast."`
	Verify      verifyCmd      `cmd:"" group:"voters" help:"Follow your receipts up to the total."`

	Results resultsCmd `cmd:"" group:"auditors" help:"Print the sealed totals, or serve them as pages."`
	Audit   auditCmd   `cmd:"" group:"auditors" help:"Recount every total from public data, live or from an archive."`
	Archive archiveCmd `cmd:"" group:"auditors" help:"Download all public data, to recount it offline."`

	Keygen     keygenCmd     `cmd:"" group:"setup" help:"Make the key of an official or of the organiser."`
	Passphrase passphraseCmd `cmd:"" group:"setup" help:"Give a key a passphrase, or change it."`
	Office     officeCmd     `cmd:"" group:"setup" help:"Make an office's keys, and its entry for the manifest."`
	Doors      doorsCmd      `cmd:"" group:"setup" help:"Add doors to a large office: machines that only take voters' connections."`
	Roll       rollCmd       `cmd:"" group:"setup" help:"Check a list of residents, or draw an office's credentials from it."`
	Manifest   manifestCmd   `cmd:"" group:"setup" help:"Freeze the manifest, or read one."`
	Init       initCmd       `cmd:"" group:"setup" help:"Make the directories of an office's replicas."`
	Secrets    secretsCmd    `cmd:"" group:"setup" help:"Back up, renew or destroy an office's secrets for one vote."`
	Letters    lettersCmd    `cmd:"" group:"setup" help:"Write an office's letters, ready to print."`
	Check      checkCmd      `cmd:"" group:"setup" help:"Check keys, clocks, peers, relays, certificates and the empty box before opening."`
	Test       testCmd       `cmd:"" group:"setup" help:"Try the vote before it opens, with ballots that count nowhere."`

	Serve   serveCmd   `cmd:"" group:"operators" help:"Run one replica."`
	Page    pageCmd    `cmd:"" group:"operators" help:"Serve the voting page, for voting in a browser."`
	Deploy  deployCmd  `cmd:"" group:"operators" help:"Set up all the offices that one operator runs, from a table of hosts."`
	Monitor monitorCmd `cmd:"" group:"operators" help:"Watch replicas, queues, turnout and whom a total waits for."`
	MayStop mayStopCmd `cmd:"" group:"operators" help:"See whether a replica or a host can be stopped now, as for an upgrade."`

	Clerk     clerkCmd     `cmd:"" group:"clerks" help:"Serve the clerk's page on this machine: find residents, scan cards, cancel or replace letters, enter returns."`
	Voted     votedCmd     `cmd:"" group:"clerks" help:"See whether a resident has voted."`
	List      listCmd      `cmd:"" group:"clerks" help:"List by name those who voted, or who were not served."`
	Desk      deskCmd      `cmd:"" group:"clerks" help:"Register those who vote on paper, by the barcodes of their letters."`
	Cancel    cancelCmd    `cmd:"" group:"clerks" help:"Cancel a credential that has not voted, and replace a lost letter."`
	Reinstate reinstateCmd `cmd:"" group:"clerks" help:"Undo a mistaken cancellation."`
	Admit     admitCmd     `cmd:"" group:"clerks" help:"Give a letter of the reserve to a newcomer, or to one who has moved here."`

	Extend  extendCmd  `cmd:"" group:"officials" help:"Extend voting at an office, or at all beneath one."`
	Return  returnCmd  `cmd:"" group:"officials" help:"Hand in a town's count of its paper ballots, or a recount."`
	Certify certifyCmd `cmd:"" group:"officials" help:"Certify the result of the online and the paper ballots together."`

	Rebuild         rebuildCmd         `cmd:"" group:"trouble" help:"Make a lost office's replicas anew, from its locked backup."`
	LeaveOut        leaveOutCmd        `cmd:"" group:"trouble" help:"Let an office go on without a keeper that is gone for good."`
	Amend           amendCmd           `cmd:"" group:"trouble" help:"Replace a replica's leaked key, or move it to another address, in mid-vote."`
	ReplaceOfficial replaceOfficialCmd `cmd:"" group:"trouble" help:"Replace an official who is ill, or whose key is lost or stolen."`
	Recover         recoverCmd         `cmd:"" group:"trouble" help:"Decrypt an office's sum from a backup, when its holders are gone for good."`
	DeclareFailed   declareFailedCmd   `cmd:"" group:"trouble" help:"Record an office as failed, so that totals go on without it."`
	Withdraw        withdrawCmd        `cmd:"" group:"trouble" help:"End a vote for good, so that a corrected manifest can replace it."`
}

var audiences = kong.Groups{
	"try":       "To try it out:",
	"voters":    "For voters:",
	"auditors":  "For the public and auditors:",
	"setup":     "For those who set up a vote:",
	"operators": "For the operators of servers:",
	"clerks":    "For a town's clerks:",
	"officials": "For officials, during and after the vote:",
	"trouble":   "For officials, when something has gone wrong:",
}

const description = `Secret ballots in a tree of independent offices, with totals that anyone can recount.

New here? Run "referendum demo".`

// Exit statuses. An error can choose another by having an ExitCode method.
const (
	exitFailure     = 1
	exitUsage       = 64 // EX_USAGE, which leaves the small numbers to the commands
	exitInterrupted = 130
)

func main() {
	if len(os.Args) > 1 && (os.Args[1] == "vote" || os.Args[1] == "check-choice" || os.Args[1] == "verify") {
		concealArguments()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop. A second one kills.
	context.AfterFunc(ctx, stop)
	os.Exit(run(ctx, os.Args[1:]))
}

func newParser(ctx context.Context) *kong.Kong {
	return kong.Must(&commands{},
		kong.Name("referendum"),
		kong.Description(description),
		audiences,
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, FlagsLast: true}),
		kong.Vars{"version": "referendum " + version()},
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
}

func run(ctx context.Context, args []string) int {
	parser := newParser(ctx)
	switch {
	case len(args) == 0:
		args = []string{"--help"}
	case args[0] == "help" || args[0] == "version":
		args = append(slices.Clone(args[1:]), "--"+args[0])
	}
	command, err := parser.Parse(gatherChoices(parser, args))
	if err == nil {
		err = checkNoneRepeated(command)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "referendum: %v\nRun it with --help to see what it takes.\n", withoutCodes(err))
		return exitUsage
	}
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "referendum:", strings.ReplaceAll(withoutCodes(err), context.Canceled.Error(), "interrupted"))
		return exitCode(err)
	}
	if lost := stdout.err.Load(); lost != nil {
		fmt.Fprintln(os.Stderr, "referendum: the command has done its work, and could not print it:", *lost)
		return exitFailure
	}
	return 0
}

// codeGroups matches the secret part of a letter's code or a check code as they are printed, mistyped or not.
var codeGroups = regexp.MustCompile(`(?i)\b[0-9A-Z]{4}(-[0-9A-Z]{3,5}){5,}\b`)

// withoutCodes keeps a code that was typed in the wrong place out of standard error, which often ends up in a log.
func withoutCodes(err error) string { return codeGroups.ReplaceAllString(err.Error(), "[a code]") }

// checkNoneRepeated refuses a second value for a flag that takes one. The parser would keep the last in silence.
func checkNoneRepeated(command *kong.Context) error {
	given := map[*kong.Flag]bool{}
	for _, step := range command.Path {
		if flag := step.Flag; flag != nil && !flag.IsCumulative() && !flag.IsBool() {
			if given[flag] {
				return fmt.Errorf("--%s is given twice, but takes only one value", flag.Name)
			}
			given[flag] = true
		}
	}
	return nil
}

func exitCode(err error) int {
	var coded interface{ ExitCode() int }
	switch {
	case errors.As(err, &coded):
		return coded.ExitCode()
	case errors.Is(err, context.Canceled):
		return exitInterrupted
	}
	return exitFailure
}

var release = self.Release

// version adds the commit, if the Go toolchain stamped one into the binary.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s (commit %.7s)", release, setting.Value)
			}
		}
	}
	return release
}
