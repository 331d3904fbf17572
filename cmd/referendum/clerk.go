package main

import (
	"context"
	"fmt"
	"os"

	"referendum/api/remote"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/clerkpage"
)

type clerkCmd struct {
	Office     string   `required:"" placeholder:"ID" help:"The town's office."`
	PollBook   []string `placeholder:"FILE" sep:"none" help:"The desk's book (default: deskbook.csv, unless there is a pollbook.csv). Repeat it for each place that shares its box."`
	Key        string   `placeholder:"FILE" help:"A desk's .key file, which officials have delegated. Without it, the page scans no cards."`
	Referendum []string `placeholder:"ID" help:"Each question that the scanned cards are for (default: all of the office's)."`
	errand
}

func (*clerkCmd) Help() string {
	return "It prints an address that only this machine can reach, and an access code, and runs until Ctrl-C. " +
		"The page is in English, French, German and Italian. Officials sign in it with their own .key files, which it does not keep."
}

func (c *clerkCmd) Run(ctx context.Context) error {
	m, office, err := c.findOffice(c.Office)
	if err != nil {
		return err
	}
	if !m.Offices[office].Municipal() {
		return fmt.Errorf("%s takes no votes: name the office of a town", c.Office)
	}
	if len(c.PollBook) == 0 {
		c.PollBook = []string{usualBook()}
	}
	config := clerkpage.Config{Office: office, Books: c.PollBook, Timeout: c.Timeout, KeyFile: c.Key, Copies: copiesBeside(c.Manifest)}
	config.Client = remote.NewClient(m, remote.ClientConfig{Official: true, Patience: c.Timeout / 2})
	defer config.Client.Close()
	if c.Key != "" {
		config.Tray = &clerk.Tray{Client: config.Client, Office: office, Timeout: c.Timeout, Books: c.PollBook}
		if err := equip(config.Tray, m, c.Key, c.Referendum); err != nil {
			return err
		}
	}
	fmt.Fprintln(os.Stderr, "Reading the poll book.")
	page, err := clerkpage.Open(ctx, config)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Open this address in a browser:  %s\nThen type this access code:      %s\nTo stop, close the page and press Ctrl-C here.\n", page.Address(), page.Code())
	return page.Serve(ctx)
}
