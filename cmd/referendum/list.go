package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/internal/base/durable"
	"referendum/internal/base/spreadsheet"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/monitor"
	"referendum/internal/officials/setup"
	"referendum/record"
)

type listCmd struct {
	Who        clerk.Part    `arg:"" enum:"voted,not-served,kept-out,paper,not-voted,died,other,moved" help:"One of ${enum}."`
	Office     string        `required:"" placeholder:"ID" help:"The residents' office."`
	Referendum string        `required:"" placeholder:"ID" help:"The referendum."`
	PollBook   []string      `default:"pollbook.csv" placeholder:"FILE" sep:"none" help:"The office's poll book (default: ${default}). Repeat it for each place that shares its box."`
	Out        string        `placeholder:"FILE" help:"A new CSV file for the list. Without it, the list is printed."`
	Archive    string        `type:"existingdir" placeholder:"DIR" help:"Read this archive, and not the office."`
	Manifest   string        `placeholder:"FILE" help:"The frozen manifest. Without an archive, the default is manifest."`
	Timeout    time.Duration `default:"30s" help:"How long to wait for each answer of the office."`
}

func (c *listCmd) Run(ctx context.Context) error {
	var residents []clerk.Row
	var books []string // each resident's
	for _, file := range c.PollBook {
		book, err := clerk.ReadPollBook(file)
		if err != nil {
			return err
		}
		for _, resident := range book.Residents() {
			residents, books = append(residents, resident), append(books, file)
		}
	}
	source, err := c.source()
	if err != nil {
		return err
	}
	parts, err := c.parts(ctx, source, residents)
	if err != nil {
		return err
	}
	var listed [][]string
	for i, resident := range residents {
		if on, err := parts[i].On(c.Who); err != nil {
			return fmt.Errorf("resident %v: %w", resident, err)
		} else if on {
			listed = append(listed, []string{resident.ID, resident.Name, books[i]})
			if err := c.sayOwed(ctx, source, resident); err != nil {
				return err
			}
		}
	}
	header := []string{"id", "name"}
	if len(c.PollBook) > 1 { // each place may number its own residents
		header = append(header, clerk.BookColumn)
	}
	write := func(out *spreadsheet.Writer) error {
		_ = out.Write(header...) // Flush reports every error
		for _, cells := range listed {
			_ = out.Write(cells[:len(header)]...)
		}
		return out.Flush()
	}
	if c.Out == "" {
		err = write(spreadsheet.NewWriter(os.Stdout))
	} else {
		err = durable.Create(c.Out, durable.Secret, func(w io.Writer) error { return write(spreadsheet.NewMarkedWriter(w)) })
	}
	if err == nil {
		asked := slices.DeleteFunc(parts, func(part clerk.Part) bool { return part == clerk.NoVote })
		fmt.Fprintf(os.Stderr, "%s in %s: %d of the %d residents of %s.\n", c.Who, c.Referendum, len(listed), len(asked), c.Office)
		c.countByBook(listed)
	}
	return err
}

// sayOwed asks the office, since no sealed log shows whether it has handed such a ballot out.
func (c *listCmd) sayOwed(ctx context.Context, source api.Source, resident clerk.Row) error {
	if !slices.Contains(resident.OwedIDs(source.Manifest()), c.Referendum) {
		return nil
	}
	since := "only the office knows whether one was handed out since"
	if client, live := source.(*remote.Client); live {
		office, _ := client.Manifest().OfficeOfPlace(c.Office) // its parts have been read
		standing, err := (&desk{office: office, client: client, timeout: c.Timeout}).look(ctx, resident)
		if since = standing.StillOwed(resident); err != nil || since == "" {
			return err
		}
	}
	fmt.Fprintf(os.Stderr, "Resident %v got no ballot for %s in the withdrawn vote; %s.\n", resident, c.Referendum, since)
	return nil
}

// countByBook gives each place of a shared box its own number, which its return needs.
func (c *listCmd) countByBook(listed [][]string) {
	if len(c.PollBook) == 1 {
		return
	}
	counts := map[string]int{}
	for _, cells := range listed {
		counts[cells[len(cells)-1]]++
	}
	for _, book := range c.PollBook {
		fmt.Fprintf(os.Stderr, "Of those, in %s: %d.\n", book, counts[book])
	}
}

func (c *listCmd) source() (api.Source, error) {
	return (&auditCmd{Archive: c.Archive, Manifest: c.Manifest, auditScope: auditScope{Patience: c.Timeout, official: true}}).source()
}

func (c *listCmd) parts(ctx context.Context, source api.Source, residents []clerk.Row) ([]clerk.Part, error) {
	m := source.Manifest()
	office, err := setup.FindOffice(m, c.Office)
	if err != nil {
		return nil, err
	}
	referendum, err := findReferendum(m, c.Referendum)
	if err != nil {
		return nil, err
	}
	if o := &m.Offices[office]; !o.Municipal() || !o.Holds(referendum) {
		return nil, fmt.Errorf("%s takes no votes on %s", c.Office, c.Referendum)
	}
	roll, err := clerk.ReadRoll(ctx, source, office)
	if err == nil {
		err = clerk.CheckResidents(roll, residents)
	}
	if err != nil {
		return nil, err
	}
	parts, err := c.ask(ctx, source, office, referendum, residents)
	clerk.MarkUnasked(parts, residents, roll, &m.Offices[office], referendum)
	return parts, err
}

// ask takes the residents' parts from the sealed log, or from the office if there is none yet.
func (c *listCmd) ask(ctx context.Context, source api.Source, office, referendum int, residents []clerk.Row) ([]clerk.Part, error) {
	m := source.Manifest()
	parts, report, err := clerk.SealedParts(ctx, source, office, referendum, residents)
	if err == nil {
		if _, known := report.Late[referendum][office]; !known && c.Who != clerk.Voted {
			return nil, fmt.Errorf("%s shows no record of its orders after the close, so the list would be wrong", c.Office)
		}
		if until := m.Referenda[referendum].PaperCloses; time.Now().Before(until) && c.Who != clerk.Voted {
			fmt.Fprintf(os.Stderr, "The paper polls are open until %s, so this list can still change.\n", localTime(until))
		}
	}
	if err == nil && report.Seals[0].Uncounted > 0 {
		fmt.Fprintf(os.Stderr, "%s could not count who was waiting at its hard stop, so all who did not vote are taken as not served.\n", c.Office)
	}
	if err == nil && report.Seals[0].CutShort > 0 {
		fmt.Fprintf(os.Stderr, "%s closed while there were signs that voters were being kept out. Any resident who did not vote may be one of them, listed or not.\n", c.Office)
	}
	if err == nil && c.Who == clerk.KeptOut {
		sum := keptOutOf(m, report.Seals[0], report)
		if sum == nil || sum.Unasked > 0 {
			return nil, fmt.Errorf("%s shows no list of notices, so it is not known who says that they were kept out", c.Office)
		}
		fmt.Fprintf(os.Stderr, "These residents say that they began in time and were kept out. That is their own word, and nobody has checked it.\n"+
			"%s takes such notices until %s. “referendum results” says whether so many could have changed the outcome.\n",
			c.Office, localTime(report.Seals[0].Closed.Add(record.NoticeTime)))
	}
	client, live := source.(*remote.Client)
	switch {
	case !live || !errors.Is(err, api.ErrNotSealed):
		return parts, err
	case (c.Who == clerk.NotServed || c.Who == clerk.KeptOut) && !monitor.Glance(ctx, remote.AtOnce{Client: client}, office, nil).Hours[referendum].Closed:
		return nil, fmt.Errorf("%s does not say that it has closed %s online, so it may still serve everyone", c.Office, c.Referendum)
	}
	fmt.Fprintf(os.Stderr, "%s has not sealed %s, so this list can still change.\n", c.Office, c.Referendum)
	return clerk.PresentParts(ctx, client, office, referendum, residents, c.Timeout)
}
