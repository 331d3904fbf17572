package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/internal/web"
	"referendum/internal/web/results"
)

type resultsCmd struct {
	Referendum []string `arg:"" optional:"" help:"The referenda to print (default: all)."`
	Manifest   string   `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Office     string   `placeholder:"ID" xor:"office" help:"Print this office's figures (default: each referendum's district)."`
	All        bool     `xor:"all" help:"List every office beneath, and not only the children."`
	Format     string   `enum:"text,json,csv" default:"text" help:"One of text, json and csv."`
	Listen     string   `placeholder:"ADDR" xor:"office,all" help:"Serve the results pages at this address, such as localhost:8080, and print nothing."`
}

func (*resultsCmd) Help() string {
	return `Shows only figures from seals whose signatures and sums it has checked. To recount the ballots behind them, use audit.

Exits with 0 once it has printed what is known, sealed or not, and with 3 if an office that it was asked about gave no valid answer.`
}

func (c *resultsCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	client := remote.NewClient(m, remote.ClientConfig{})
	defer client.Close()
	if c.Listen != "" {
		return servePages(ctx, c.Listen, web.Results(client))
	}
	all, err := c.read(ctx, m, results.NewReader(client))
	if err != nil {
		return err
	}
	write := map[string]func(io.Writer, ...*results.Result) error{
		"text": results.WriteText, "json": results.WriteJSON, "csv": results.WriteCSV,
	}[c.Format]
	if err := write(os.Stdout, all...); err != nil {
		return err
	}
	for _, r := range all {
		if r.Office.State == results.Unknown {
			return exitError{"no valid answer came from " + r.Office.ID, exitNotKnown}
		}
	}
	return nil
}

func (c *resultsCmd) read(ctx context.Context, m *federation.Manifest, reader *results.Reader) ([]*results.Result, error) {
	referenda, err := readEach(c.Referendum, func(id string) (int, error) { return findReferendum(m, id) })
	if err != nil {
		return nil, err
	}
	office, depth := results.District, results.Children
	if c.Office != "" {
		if office, err = setup.FindOffice(m, c.Office); err != nil {
			return nil, err
		}
	}
	if c.All {
		depth = results.Descendants
	}
	return reader.ReadEach(ctx, referenda, office, depth)
}

func findReferendum(m *federation.Manifest, id string) (int, error) {
	referendum, found := m.ReferendumIndex(id)
	if !found {
		return 0, fmt.Errorf("the manifest has no referendum %q", id)
	}
	return referendum, nil
}

func servePages(ctx context.Context, address string, pages http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	fmt.Printf("Serving at http://%s/\n", listener.Addr())
	return web.Serve(ctx, listener, pages)
}
