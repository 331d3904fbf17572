package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/record"
)

type auditCmd struct {
	Archive  string `arg:"" optional:"" help:"Recount this archive. Without it, read from the offices."`
	Manifest string `placeholder:"FILE" help:"The manifest that you trust. An archive must hold the same one. Without an archive, the default is manifest."`
	Offline  bool   `help:"With an archive and --manifest: do not ask the districts whether a recount or certificate has come since."`
	auditScope
	JSON bool `name:"json" help:"Print the result as JSON."`
}

// auditScope holds the flags that audit and archive share.
type auditScope struct {
	Referendum []string      `placeholder:"ID" help:"Only this referendum. May be repeated."`
	Office     string        `placeholder:"ID" help:"Only this office and those beneath it."`
	Patience   time.Duration `default:"10s" help:"How long to keep trying an office that does not answer."`

	official bool // a clerk is reading, who passes an overloaded office's gate
}

func (*auditCmd) Help() string {
	return `Checks every roll, shuffle transcript, token, ballot and seal, and adds the totals up again.

Exits with 0 if all is right, 2 if data is altered or invalid, and 3 if nothing is wrong but some data could not be had.`
}

func (c *auditCmd) Run(ctx context.Context) error {
	source, err := c.source()
	if errors.Is(err, errOtherArchive) { // which to an auditor is a made-up one, and to others only the wrong file
		return exitError{err.Error(), exitAuditWrong}
	} else if err != nil {
		return err
	}
	m := source.Manifest()
	var bar progress
	options, err := c.options(m, "Recounting", &bar)
	if err != nil {
		return err
	}
	if c.Archive != "" && c.Manifest != "" && !c.Offline { // anybody can have made the archive, so its addresses alone are never dialled
		options.Running = remote.NewClient(m, remote.ClientConfig{})
		defer options.Running.Close()
	}
	report, err := audit.Run(ctx, source, options)
	bar.clear()
	if err != nil {
		return err
	}
	out := bufio.NewWriter(os.Stdout)
	if c.JSON {
		err = printAuditJSON(out, m, report)
	} else {
		c.print(out, m, report)
	}
	return errors.Join(err, out.Flush(), auditVerdict(report))
}

func (c *auditCmd) source() (audit.Source, error) {
	if c.Archive == "" {
		m, err := setup.ReadManifest(cmp.Or(c.Manifest, "manifest"))
		if err != nil {
			return nil, err
		}
		return c.client(m), nil
	}
	return openArchive(c.Archive, c.Manifest)
}

var errOtherArchive = errors.New("the archive's manifest is")

// openArchive makes sure that an archive holds the manifest in the given file,
// unless that name is empty. The amendments beside that file count too, since an archive's maker can leave some out.
func openArchive(dir, manifestFile string) (*audit.Archive, error) {
	archive, err := audit.OpenArchive(dir)
	if err != nil || manifestFile == "" {
		return archive, err
	}
	trusted, err := setup.ReadManifest(manifestFile)
	if err != nil {
		return nil, err
	}
	if got := archive.Manifest(); got.Hash != trusted.Hash {
		return nil, fmt.Errorf("%w %s, not %s", errOtherArchive, got.Fingerprint(), trusted.Fingerprint())
	}
	return archive, archive.Manifest().Amend(trusted.EncodeAmendments(trusted.Amendments()...))
}

// client warns once of each replica that serves bad data, because the audit
// passes if another replica has it right.
func (s *auditScope) client(m *federation.Manifest) *remote.Client {
	var warned sync.Map
	return remote.NewClient(m, remote.ClientConfig{Official: s.official, Patience: s.Patience, Rejected: func(id federation.ReplicaID, err error) {
		if _, again := warned.LoadOrStore(id, true); !again {
			fmt.Fprintf(os.Stderr, "warning: replica %s serves bad data: %v\n", m.ReplicaName(id), err)
		}
	}})
}

func (s *auditScope) options(m *federation.Manifest, stage string, bar *progress) (audit.Options, error) {
	options := audit.Options{Progress: func(done, total int64) { bar.show(stage, done, total) }}
	top := m.Top
	if s.Office != "" {
		var err error
		if top, err = setup.FindOffice(m, s.Office); err != nil {
			return options, err
		}
		if !slices.ContainsFunc(m.Referenda, func(q federation.Referendum) bool { return overlap(m, top, q.District) }) {
			return options, fmt.Errorf("%s takes part in no referendum", s.Office)
		}
		options.Offices = func(office int) bool { return m.Covers(top, office) }
		options.Insist = func(office int) bool { return office == top }
	}
	for _, id := range s.Referendum {
		referendum, err := findReferendumOrTest(m, id)
		if err != nil {
			return options, err
		}
		if !overlap(m, top, m.Referenda[referendum].District) {
			return options, fmt.Errorf("%s takes no part in %s", s.Office, id)
		}
		options.Referenda = append(options.Referenda, referendum)
	}
	return options, nil
}

// overlap reports whether two offices have a town in common.
func overlap(m *federation.Manifest, a, b int) bool { return m.Covers(a, b) || m.Covers(b, a) }

const (
	exitAuditWrong      = 2
	exitAuditIncomplete = 3
)

func auditVerdict(report *audit.Report) error {
	switch {
	case report.Wrong():
		return exitError{"FAILED: published data is altered or invalid", exitAuditWrong}
	case len(report.Findings) > 0:
		return exitError{"INCOMPLETE: nothing is wrong in what was read, but some data could not be had", exitAuditIncomplete}
	}
	return nil
}

func (c *auditCmd) print(w io.Writer, m *federation.Manifest, report *audit.Report) {
	fmt.Fprintf(w, "%s\nManifest %s\n", m.Name, m.Fingerprint())
	for _, seal := range report.Proven() {
		if seal.Office == m.Referenda[seal.Referendum].District || m.Offices[seal.Office].ID == c.Office {
			printRecounted(w, m, seal, report)
			printPaper(w, m, seal.Seal, report)
			printKeptOut(w, seal.Seal, keptOutOf(m, seal, report))
		}
	}
	printGroups(w, m, report)
	fmt.Fprintln(w)
	printChanges(w, report.Changes)
	printLines(w, "note: ", report.Notes)
	printLines(w, "", report.Findings)
	fmt.Fprintf(w, "Checked %d ballots in %d batches, %d seals and %d blames: %.1f MB in %.1f s, with %.1f s of CPU.\n",
		report.Ballots, report.Batches, len(report.Seals), report.Blames,
		float64(report.Bytes)/1e6, report.Elapsed.Seconds(), report.CPU.Seconds())
	if len(report.Findings) == 0 {
		for _, asOf := range report.AsOf {
			fmt.Fprintln(w, asOf)
		}
		if len(report.AsOf) > 0 && c.Manifest == "" {
			fmt.Fprintln(w, "To compare, give the manifest that you trust with --manifest.")
		}
		fmt.Fprintln(w, "PASSED: every total above is exactly what its ballots add up to.")
	}
}

func printRecounted(w io.Writer, m *federation.Manifest, seal *record.SignedSeal, report *audit.Report) {
	referendum := &m.Referenda[seal.Referendum]
	paper, _ := report.Paper(seal.Seal)
	unserved, voided := paper.Unserved(m, seal.Seal)
	fmt.Fprintf(w, "\n%s, at %s: %s\n", referendum.ID, m.NameIn(seal.Office, seal.Referendum), referendum.Question)
	for option, count := range seal.Counts {
		fmt.Fprintf(w, "  %10d  %s\n", count, referendum.Options[option])
	}
	fmt.Fprintf(w, "  %10d  ballots, from %d tokens and an electorate of %d\n", seal.Ballots(), seal.Tokens, seal.Electorate)
	if record.Choices(m, seal.Referendum) > len(seal.Counts) { // older seals count neither
		fmt.Fprintf(w, "  %10d  gave no answer\n  %10d  asked in time and were not served\n", seal.NoAnswer, unserved)
	}
	if voided > 0 {
		fmt.Fprintf(w, "  %10d  more were not served, and have since been registered for paper or cancelled\n", voided)
	}
	if m.HasPools() {
		fmt.Fprintf(w, "  %10d  lodged their ballot; the others shuffled jointly\n", seal.Lodged)
	}
	if seal.Spoilt > 0 {
		fmt.Fprintf(w, "  %10d  lodgements were spoilt\n", seal.Spoilt)
	}
	if seal.Uncounted > 0 {
		fmt.Fprintf(w, "  %10d  at most may have been kept out, which is all the non-voters of offices that could not count who was waiting\n", seal.Uncounted)
	}
	if seal.CutShort > 0 {
		fmt.Fprintf(w, "  %10d  offices stopped waiting while there were signs that voters were being kept out\n", seal.CutShort)
	}
	if seal.Weighed > 0 {
		fmt.Fprintf(w, "  %10d  at most may have been kept out, which is all the non-voters in %d of those offices\n", seal.NonVoters, seal.Weighed)
	}
	if towns := seal.InterruptedTowns(m); len(towns) > 0 {
		fmt.Fprintf(w, "  %10d  towns were interrupted around the deadline, and how many voters gave up there is not known\n", len(towns))
	}
	if len(seal.LossAt) > 0 {
		fmt.Fprintf(w, "  %10d  towns went on after a loss of data, and may lack ballots that were saved: %s\n", len(seal.LossAt), officeIDs(m, seal.LossAt))
	}
	if missing := seal.Missing(); missing > 0 {
		fmt.Fprintf(w, "  %10d  voters are in offices recorded as failed\n", missing)
	}
	if seal.Paper > 0 {
		fmt.Fprintf(w, "  %10d  vote on paper, and are not in this count\n", seal.Paper)
	}
}

func printChanges(w io.Writer, changes []audit.Changes) {
	var lines []string
	for _, c := range changes {
		at := fmt.Sprintf("referendum %s, office %s: ", c.Referendum, c.Office)
		if n := c.Cancelled; n[record.Lost]+n[record.Paper]+n[record.Died]+n[record.Other] > 0 { // moves have a line of their own
			lines = append(lines, at+fmt.Sprintf("credentials cancelled: %d lost and replaced, %d for a vote on paper, %d for a death, %d for another cause",
				n[record.Lost], n[record.Paper], n[record.Died], n[record.Other]))
		}
		if before := (record.Amended{Paper: uint64(c.Cards), RollChanges: c.Roll}); !before.IsZero() {
			lines = append(lines, at+"before the close: "+before.String())
		}
		if !c.Late.IsZero() {
			lines = append(lines, at+"after the close: "+c.Late.String())
		}
		if n := c.LateCancelled; len(n) > 0 {
			lines = append(lines, at+fmt.Sprintf("credentials cancelled after the close: %d lost and replaced, %d for a death, %d for another cause",
				n[record.Lost], n[record.Died], n[record.Other]))
		}
		for _, e := range c.Extensions {
			what := "voting"
			if e.Paper {
				what = "voting on paper"
			}
			lines = append(lines, at+fmt.Sprintf("%s was extended until %s: %q", what, e.Closes.Format(time.RFC3339), e.Reason))
		}
		if c.Withdrawn != "" {
			lines = append(lines, at+fmt.Sprintf("the vote was WITHDRAWN before its close: %q", c.Withdrawn))
		}
	}
	printLines(w, "order: ", lines)
}

// printLines keeps a fault of every office from scrolling the gravest away.
func printLines[T any](w io.Writer, prefix string, lines []T) {
	const most = 40
	for _, line := range lines[:min(len(lines), most)] {
		fmt.Fprintf(w, "%s%v\n", prefix, line)
	}
	if len(lines) > most {
		fmt.Fprintf(w, "%s... and %d more\n", prefix, len(lines)-most)
	}
}

func printAuditJSON(w io.Writer, m *federation.Manifest, report *audit.Report) error {
	totals := map[string]map[string]map[string]uint64{} // by referendum, office and option
	apart := map[string]map[string]map[string]any{}     // what is in no option's count
	for _, seal := range report.Proven() {
		referendum, counts := &m.Referenda[seal.Referendum], map[string]uint64{}
		for option, count := range seal.Counts {
			counts[referendum.Options[option]] = count
		}
		if totals[referendum.ID] == nil {
			totals[referendum.ID], apart[referendum.ID] = map[string]map[string]uint64{}, map[string]map[string]any{}
		}
		paper, _ := report.Paper(seal.Seal)
		d := paper.DecideWithNotices(m, seal.Seal, report.KeptOut[seal.Referendum], report.Marked(seal.Referendum)...)
		unserved, voided := paper.Unserved(m, seal.Seal)
		apart[referendum.ID][m.Offices[seal.Office].ID] = map[string]any{
			"no_answer": seal.NoAnswer, "not_served": unserved, "uncounted": seal.Uncounted, "paper": seal.Paper, "missing": seal.Missing(), "could_change": d.CouldChange,
			"voided": voided, "lodged": seal.Lodged, "spoilt": seal.Spoilt, "cut_short": seal.CutShort, "cut_short_non_voters": seal.NonVoters,
			"kept_out": keptOutOf(m, seal, report), "returns": paperJSON(paper.Sums[seal.Office]),
		}
		totals[referendum.ID][m.Offices[seal.Office].ID] = counts
	}
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(map[string]any{
		"version": 1, "manifest": fmt.Sprintf("%x", m.Hash), "passed": len(report.Findings) == 0,
		"decisions": decisionsJSON(m, report), "groups": report.Groups(m), "totals": totals, "apart": apart, "changes": append([]audit.Changes{}, report.Changes...),
		"findings": append([]audit.Finding{}, report.Findings...), "notes": append([]string{}, report.Notes...),
		"as_of": append([]audit.AsOf{}, report.AsOf...), "signed_by_replaced": append([]string{}, report.ByReplaced...),
		"ballots": report.Ballots, "batches": report.Batches, "blames": report.Blames, "bytes": report.Bytes,
		"seconds": report.Elapsed.Seconds(), "cpu_seconds": report.CPU.Seconds(),
	})
}
