package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
	"referendum/internal/officials/testvote"
	"referendum/voter/native"
)

// testWords tell whoever holds a test code, or its receipt, what that is.
const testWords = "This is a TEST. Its ballots count in no vote."

type testCmd struct {
	Cast   testCastCmd   `cmd:"" help:"Cast an office's test codes, while the test is open."`
	Report testReportCmd `cmd:"" help:"Recount the test, and show which offices passed."`
}

type testCastCmd struct {
	Voters   string        `arg:"" help:"The directory that roll import made."`
	Manifest string        `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Timeout  time.Duration `default:"2m" help:"How long to wait for the receipts."`
}

func (*testCastCmd) Help() string {
	return `Casts all test codes but those of the test letters, which are for people to try the page with. It is safe to run again.

Exits with 0 if every code has voted, and otherwise with 1.`
}

func (c *testCastCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	codes, err := residents.ReadTestCodes(c.Voters)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	codes = codes[min(len(codes), residents.TestLetters):]
	t, err := testvote.Cast(ctx, m, codes, native.Transport{Manifest: m})
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s\nSaved: %d shuffled through a relay, and %d lodged. Voted before: %d.\n", testWords, t.Shuffled, t.Lodged, t.Earlier)
	for _, reason := range slices.Sorted(maps.Keys(t.Unsaved)) {
		fmt.Fprintf(stdout, "%d are %s\n", t.Unsaved[reason], reason)
	}
	if unsaved := len(codes) - t.Shuffled - t.Lodged - t.Earlier; unsaved > 0 {
		return fmt.Errorf("%d of the %d test ballots are not saved", unsaved, len(codes))
	}
	return nil
}

type testReportCmd struct {
	Manifest string        `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Office   string        `placeholder:"ID" help:"Only this office and those beneath it."`
	Wait     time.Duration `help:"Wait up to this long for offices that have yet to seal the test."`
	Patience time.Duration `default:"10s" help:"How long to keep trying an office that does not answer."`
	JSON     bool          `name:"json" help:"Print the result as JSON."`
}

func (*testReportCmd) Help() string {
	return `An office passes if its test ballots went both through a relay and through its pool, and its count is that of the answers of the codes that voted.

Exits with 0 if every office passed, and otherwise with 1. The vote opens either way.`
}

func (c *testReportCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	top := m.Top
	if c.Office != "" {
		if top, err = setup.FindOffice(m, c.Office); err != nil {
			return err
		}
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true, Patience: c.Patience})
	defer client.Close()
	verdicts, err := testvote.Await(ctx, client, top, c.Wait)
	if err != nil {
		return err
	}
	if err := c.print(verdicts); err != nil {
		return err
	}
	all := len(verdicts)
	if others := slices.DeleteFunc(verdicts, func(v testvote.Verdict) bool { return v.Outcome == testvote.Passed }); len(others) > 0 {
		return fmt.Errorf("%d of %d offices have not passed the test", len(others), all)
	}
	return nil
}

func (c *testReportCmd) print(verdicts []testvote.Verdict) error {
	if c.JSON {
		return json.NewEncoder(stdout).Encode(map[string]any{"version": 1, "offices": verdicts})
	}
	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	for _, v := range verdicts {
		fmt.Fprintf(table, "%s\t%s\t%s\n", v.Office, v.Outcome, v.Detail)
	}
	return table.Flush()
}

// printTest is the part of a manifest's description that is about its test.
func printTest(m *federation.Manifest) {
	test, found := m.Test()
	switch moment := func(t time.Time) string { return figure.Moment(setup.LocalTime(m, t)) }; {
	case found:
		ref := &m.Referenda[test]
		fmt.Fprintf(stdout, "Test:        from %s to last call on %s, with %d codes that count nowhere\n",
			moment(ref.Opens), moment(m.Mixing.LastCallBefore(ref.Closes)), m.Offices[m.Top].TestCodes)
	case m.TakesVoters():
		fmt.Fprintln(stdout, "Test:        none; a plan with [test] lets offices try this very vote before it opens")
	}
}
