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

	Vote   voteCmd   `cmd:"" group:"voters" help:"Get tokens, cast your ballots and keep the receipts."`
	Verify verifyCmd `cmd:"" group:"voters" help:"Follow your receipts up to the total."`
	Page   pageCmd   `cmd:"" group:"voters" help:"Serve the voting page, for voting in a browser."`

	Results resultsCmd `cmd:"" group:"auditors" help:"Print the sealed totals, or serve them as pages."`
	Audit   auditCmd   `cmd:"" group:"auditors" help:"Recount every total from public data, live or from an archive."`
	Archive archiveCmd `cmd:"" group:"auditors" help:"Download all public data, to recount it offline."`

	Roll            rollCmd            `cmd:"" group:"officials" help:"Check a list of residents, or draw an office's credentials from it."`
	Keygen          keygenCmd          `cmd:"" group:"officials" help:"Make the key of an official or of the organiser."`
	Office          officeCmd          `cmd:"" group:"officials" help:"Make an office's keys, and its entry for the manifest."`
	Doors           doorsCmd           `cmd:"" group:"officials" help:"Add doors to a large office: machines that only take voters' connections."`
	Manifest        manifestCmd        `cmd:"" group:"officials" help:"Freeze the manifest, or read one."`
	Letters         lettersCmd         `cmd:"" group:"officials" help:"Write an office's letters, ready to print."`
	Init            initCmd            `cmd:"" group:"officials" help:"Make the directories of an office's replicas."`
	Deploy          deployCmd          `cmd:"" group:"officials" help:"Set up all the offices that one operator runs, from a table of hosts."`
	Secrets         secretsCmd         `cmd:"" group:"officials" help:"Back up, renew or destroy an office's secrets for one vote."`
	Serve           serveCmd           `cmd:"" group:"officials" help:"Run one replica."`
	Check           checkCmd           `cmd:"" group:"officials" help:"Check keys, clocks, peers, relays, certificates and the empty box before opening."`
	Test            testCmd            `cmd:"" group:"officials" help:"Try the vote before it opens, with ballots that count nowhere."`
	Monitor         monitorCmd         `cmd:"" group:"officials" help:"Watch replicas, queues, turnout and whom a total waits for."`
	MayStop         mayStopCmd         `cmd:"" group:"officials" help:"See whether a replica or a host can be stopped now, as for an upgrade."`
	Rebuild         rebuildCmd         `cmd:"" group:"officials" help:"Make a lost office's replicas anew, from its locked backup."`
	Amend           amendCmd           `cmd:"" group:"officials" help:"Replace a replica's leaked key, or move it to another address, in mid-vote."`
	LeaveOut        leaveOutCmd        `cmd:"" group:"officials" help:"Let an office go on without a keeper that is gone for good."`
	ReplaceOfficial replaceOfficialCmd `cmd:"" group:"officials" help:"Replace an official who is ill, or whose key is lost or stolen."`
	Recover         recoverCmd         `cmd:"" group:"officials" help:"Decrypt an office's sum from a backup, when its holders are gone for good."`
	Voted           votedCmd           `cmd:"" group:"officials" help:"See whether a resident has voted."`
	List            listCmd            `cmd:"" group:"officials" help:"List by name those who voted, or who were not served."`
	Cancel          cancelCmd          `cmd:"" group:"officials" help:"Cancel a credential that has not voted, and replace a lost letter."`
	Reinstate       reinstateCmd       `cmd:"" group:"officials" help:"Undo a mistaken cancellation."`
	Admit           admitCmd           `cmd:"" group:"officials" help:"Give a letter of the reserve to a newcomer, or to one who has moved here."`
	Desk            deskCmd            `cmd:"" group:"officials" help:"Register those who vote on paper, by the barcodes of their letters."`
	Extend          extendCmd          `cmd:"" group:"officials" help:"Extend voting at an office, or at all beneath one."`
	Withdraw        withdrawCmd        `cmd:"" group:"officials" help:"End a vote for good, so that a corrected manifest can replace it."`
	DeclareFailed   declareFailedCmd   `cmd:"" group:"officials" help:"Record an office as failed, so that totals go on without it."`
	Return          returnCmd          `cmd:"" group:"officials" help:"Hand in a town's count of its paper ballots, or a recount."`
	Certify         certifyCmd         `cmd:"" group:"officials" help:"Certify the result of the online and the paper ballots together."`
}

var audiences = kong.Groups{
	"try":       "To try it out:",
	"voters":    "For voters:",
	"auditors":  "For the public and auditors:",
	"officials": "For officials:",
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
	if len(os.Args) > 1 && (os.Args[1] == "vote" || os.Args[1] == "verify") {
		concealArguments()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop. A second one kills.
	context.AfterFunc(ctx, stop)
	os.Exit(run(ctx, os.Args[1:]))
}

func run(ctx context.Context, args []string) int {
	parser := kong.Must(&commands{},
		kong.Name("referendum"),
		kong.Description(description),
		audiences,
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, FlagsLast: true}),
		kong.Vars{"version": "referendum " + version()},
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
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
		fmt.Fprintf(os.Stderr, "referendum: %v\nRun it with --help to see what it takes.\n", err)
		return exitUsage
	}
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "referendum:", strings.ReplaceAll(err.Error(), context.Canceled.Error(), "interrupted"))
		return exitCode(err)
	}
	if lost := stdout.err.Load(); lost != nil {
		fmt.Fprintln(os.Stderr, "referendum: the command has done its work, and could not print it:", *lost)
		return exitFailure
	}
	return 0
}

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
