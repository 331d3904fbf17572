package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/term"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/monitor"
	"referendum/internal/officials/setup"
	"referendum/internal/web"
	"referendum/internal/web/page"
)

type monitorCmd struct {
	Manifest string        `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Office   string        `placeholder:"ID" help:"Watch only this office and those beneath it."`
	Watch    bool          `xor:"mode" help:"Keep printing, until interrupted."`
	Listen   string        `xor:"mode" placeholder:"ADDR" help:"Serve the monitor as pages at this address, such as localhost:8081."`
	Format   string        `enum:"text,json" default:"text" help:"Either text or json, which is one line for each round."`
	Every    time.Duration `default:"5s" help:"The pause between two rounds of questions, with --watch or --listen."`
	Page     []string      `sep:"none" placeholder:"URL" help:"Also compare the voting page at this address with this program's own, once a minute. It may be given again."`
	Build    pageBuild     `embed:"" prefix:"page-"`

	pages []*monitor.PageWatch
}

func (*monitorCmd) Help() string {
	return `Asks every replica how it is, and says whether voting goes on and what to do next. It changes nothing, and shows no choice and no count of choices.`
}

func (c *monitorCmd) Validate() error {
	if c.Every < time.Second {
		return errors.New("--every must be at least 1s")
	}
	return nil
}

func (c *monitorCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	root, err := setup.FindOffice(m, cmp.Or(c.Office, m.Offices[m.Top].ID))
	if err != nil {
		return err
	}
	if err := c.watchPages(ctx, m.Unamended()); err != nil {
		return err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	source := remote.AtOnce{Client: client}
	switch {
	case c.Listen != "":
		return servePages(ctx, c.Listen, web.Monitor(ctx, client, root, c.Every, c.pages...))
	case c.Watch:
		return monitor.Watch(ctx, source, root, c.Every, c.redraw)
	}
	snapshot, err := monitor.Once(ctx, source, root)
	if err != nil {
		return err
	}
	return c.print(snapshot)
}

// watchPages takes a manifest of its own. That learns amendments from the file, as a page's server does, and not from the offices.
func (c *monitorCmd) watchPages(ctx context.Context, m *federation.Manifest) error {
	if len(c.Page) == 0 {
		return nil
	}
	site, err := c.Build.site(m)
	if err != nil {
		return err
	}
	for _, text := range c.Page {
		address, err := page.ParseAddress(text)
		if err != nil {
			return err
		}
		c.pages = append(c.pages, monitor.WatchPage(ctx, address.Redacted(), time.Minute, func(ctx context.Context) error {
			if err := setup.ReadAmendments(m, c.Manifest); err != nil {
				return err
			}
			return comparePage(ctx, site, address)
		}))
	}
	return nil
}

func (c *monitorCmd) print(s *monitor.Snapshot) error {
	s = s.WithPages(c.pages)
	if c.Format == "json" {
		return s.View(s.Root).WriteJSON(os.Stdout)
	}
	return s.View(s.Root).WriteText(os.Stdout)
}

func (c *monitorCmd) redraw(s *monitor.Snapshot) error {
	const clearScreen = "\x1b[H\x1b[2J"
	switch {
	case c.Format == "json":
	case term.IsTerminal(int(os.Stdout.Fd())):
		fmt.Print(clearScreen)
	default:
		defer fmt.Println()
	}
	return c.print(s)
}
