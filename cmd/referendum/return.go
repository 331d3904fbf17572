package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/internal/node/returns"
	"referendum/internal/officials/canvass"
	"referendum/internal/officials/setup"
	"referendum/record"
)

type returnCmd struct {
	Town       string `arg:"" optional:"" help:"The id of the town, which may be a place that shares a box."`
	Referendum string `placeholder:"ID" help:"The referendum. A sheet may have a column for it instead."`
	Sheet      string `type:"existingfile" placeholder:"FILE" help:"A table with a row for each town, and columns named like the flags and the options."`
	Encoding   string `placeholder:"NAME" help:"The sheet's encoding, if it is not UTF-8."`

	Received     string   `placeholder:"N" help:"The town's paper ballots."`
	Count        []string `placeholder:"OPTION=N" sep:"none" help:"The ballots for an option. Give it for each."`
	Blank        string   `placeholder:"N" help:"The blank ballots."`
	Invalid      string   `placeholder:"N" help:"The invalid ballots."`
	Contested    string   `placeholder:"N" help:"The ballots that are contested, and given to no option."`
	Registered   string   `placeholder:"N" help:"The town's residents who are registered for paper. Needed if its own office cannot be asked."`
	Unregistered string   `placeholder:"N" help:"By how many the ballots exceed those residents."`
	CountedWith  string   `placeholder:"TOWN" help:"The neighbour that counts these ballots with its own, since they are fewer than the floor."`
	Unopened     bool     `help:"The ballots are fewer than the floor, and no neighbour counts them."`

	Via        string `placeholder:"OFFICE" help:"Hand the return to this office above, since the town's own has failed."`
	Recount    bool   `help:"Supersede the town's earlier return."`
	Miscounted string `placeholder:"N" help:"By how many ballots the earlier return was off, if all of them were mixed in the box, or it gave them to the wrong town."`
	Reason     string `placeholder:"TEXT" help:"Why, for --recount, --via and --unregistered. It is published."`
	signing
	errand
}

func (*returnCmd) Help() string {
	return `The keys are those of the officials who sign the town's orders. If any row of a sheet is faulty, nothing is sent. It is safe to run the command again.`
}

func (c *returnCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	rows, err := c.rows(m)
	if err != nil {
		return err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true, Patience: c.Timeout / 2})
	defer client.Close()
	counter := canvass.Counter{Offices: client, Timeout: c.Timeout, Copies: copiesBeside(c.Manifest)}
	drafts, err := counter.Prepare(ctx, rows, c.Recount)
	if err != nil {
		return fmt.Errorf("%w\nNothing was sent", err)
	}
	var documents []*record.Document
	for _, d := range drafts {
		if !d.Filed {
			documents = append(documents, &d.Document)
			printCount(m, d)
		}
	}
	if len(documents) > 0 {
		if complete, err := c.sign(m, documents...); !complete {
			return err
		}
	}
	return fileReturns(ctx, counter, drafts)
}

func copiesBeside(manifest string) canvass.Copies {
	return canvass.Copies{Dir: manifest + canvass.CopiesSuffix, Warn: func(err error) { warn([]string{err.Error()}) }}
}

func (c *returnCmd) rows(m *federation.Manifest) ([]canvass.Row, error) {
	common := map[string]string{canvass.FieldReferendum: c.Referendum, canvass.FieldVia: c.Via, canvass.FieldReason: c.Reason}
	own := map[string]string{
		canvass.FieldTown: c.Town, canvass.FieldReceived: c.Received, canvass.FieldCountedWith: c.CountedWith,
		canvass.FieldBlank: c.Blank, canvass.FieldInvalid: c.Invalid, canvass.FieldContested: c.Contested,
		canvass.FieldRegistered: c.Registered, canvass.FieldUnregistered: c.Unregistered, canvass.FieldMiscounted: c.Miscounted,
	}
	stated := c.Unopened || c.Count != nil
	for _, text := range own {
		stated = stated || text != ""
	}
	switch {
	case c.Sheet != "" && !stated:
		return canvass.ReadSheet(m, c.Sheet, c.Encoding, common)
	case c.Sheet != "" || c.Town == "" || c.Referendum == "":
		return nil, exitError{"give a town with --referendum and its figures, or else --sheet", exitUsage}
	case c.Unopened:
		own[canvass.FieldUnopened] = c.Received
	}
	counts, err := countsByOption(m, c.Referendum, c.Count)
	if err != nil {
		return nil, err
	}
	for option, count := range counts {
		flag := strings.ToLower(canvass.OptionField(option))
		if own[flag] != "" {
			return nil, exitError{fmt.Sprintf("--%s and --count %s=N are the same figure, so give only one", flag, option), exitUsage}
		}
		own[flag] = count
	}
	row, err := canvass.ParseRow(m, func(field string) string {
		return cmp.Or(own[strings.ToLower(field)], common[field])
	})
	return []canvass.Row{row}, err
}

// countsByOption reads the values of --count, and returns the numbers' texts by the options as the manifest spells them.
func countsByOption(m *federation.Manifest, id string, given []string) (map[string]string, error) {
	referendum, err := findReferendum(m, id)
	if err != nil {
		return nil, err
	}
	counts, options := map[string]string{}, m.Referenda[referendum].Options
	for _, text := range given {
		cut := strings.LastIndexByte(text, '=')
		option := slices.IndexFunc(options, func(option string) bool { return strings.EqualFold(option, text[:max(cut, 0)]) })
		if option < 0 || counts[options[option]] != "" {
			return nil, fmt.Errorf("--count %q: want OPTION=N, once for each of %q", text, options)
		}
		counts[options[option]] = text[cut+1:]
	}
	return counts, nil
}

func fileReturns(ctx context.Context, counter canvass.Counter, drafts []canvass.Draft) error {
	m := counter.Offices.Manifest()
	var filed []canvass.Draft
	for i, err := range counter.File(ctx, drafts) {
		d := drafts[i]
		fmt.Fprintf(stdout, "%s (%s), %s: ", d.Town.Name(m), d.Town.ID(m), m.Referenda[d.Referendum].ID)
		if err != nil {
			fmt.Fprintln(stdout, whyNotFiled(err))
			continue
		}
		fmt.Fprintln(stdout, describeDraft(m, d))
		filed = append(filed, d)
	}
	underWay := counter.Follow(ctx, filed)
	switch {
	case len(filed) < len(drafts):
		return fmt.Errorf("filed: %d of %s. See to the lines with NOT; it is safe to run this again", len(filed), figure.CountOf(uint64(len(drafts)), "return"))
	case len(underWay) > 0:
		return exitError{fmt.Sprintf("all is filed, but the district is not known to have %s yet, such as that of %s. The offices go on sending; run this again to see",
			figure.CountOf(uint64(len(underWay)), "return"), underWay[0].Town.ID(m)), exitNotKnown}
	}
	if len(filed) == 1 {
		fmt.Fprintln(stdout, "The district has this return.")
	} else {
		fmt.Fprintf(stdout, "The district has these %s.\n", figure.CountOf(uint64(len(filed)), "return"))
	}
	return nil
}

func whyNotFiled(err error) string {
	switch {
	case errors.Is(err, api.ErrRefused):
		return fmt.Sprint("NOT FILED: ", err)
	case canvass.IsTooEarly(err):
		return "NOT TAKEN yet by its office: " + returns.EmbargoWords + ". Run this again once all have closed."
	}
	return fmt.Sprint("NOT KNOWN to be filed: ", err)
}

// printCount shows officials the figures that they are about to sign.
func printCount(m *federation.Manifest, d canvass.Draft) {
	if d.Count == nil {
		return
	}
	r := &m.Referenda[d.Referendum]
	fmt.Fprintf(stdout, "The count of %s in %s:", d.Town.ID(m), r.ID)
	for i, option := range r.Options {
		fmt.Fprintf(stdout, " %s=%d", option, d.Count.Options[i])
	}
	fmt.Fprintf(stdout, ", and %d blank, %d invalid and %d contested ballots.\n", d.Count.Blank, d.Count.Invalid, d.Count.Contested)
}

func describeDraft(m *federation.Manifest, d canvass.Draft) string {
	state := "is filed"
	if d.Filed {
		state = "was filed before"
	}
	words := fmt.Sprintf("return number %d %s, with %s from %d registered", d.Revision, state, figure.CountOf(d.Received, "ballot"), d.Registered)
	for _, guest := range d.Guests {
		words += fmt.Sprintf(", and %d of %s", guest.Ballots, guest.Town.ID(m))
	}
	switch {
	case d.Host != nil:
		return words + ". They count once the return of " + d.Host.ID(m) + " has them."
	case d.Count == nil:
		return words + ". They stay unopened."
	}
	return words + "."
}
