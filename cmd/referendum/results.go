package main

import (
	"cmp"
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
	Manifest   string   `placeholder:"FILE" help:"The frozen manifest. An archive must hold the same one. Without an archive, the default is manifest."`
	Archive    string   `type:"existingdir" placeholder:"DIR" help:"Read this archive, offline, and not the offices."`
	Office     string   `placeholder:"ID" xor:"office" help:"Print this office's figures (default: each referendum's district)."`
	All        bool     `xor:"all" help:"List every office beneath, and not only the children."`
	Format     string   `enum:"text,json,csv,excel" default:"text" help:"One of text, json, csv and excel, which is CSV marked so that Excel reads its accents."`
	Listen     string   `placeholder:"ADDR" xor:"office,all" help:"Serve the results pages at this address, such as localhost:8080, and print nothing."`
}

func (*resultsCmd) Help() string {
	return `Shows only figures from seals whose signatures and sums it has checked. To recount the ballots behind them, use audit.

Once the servers have gone on to another vote, give the archive of this one.

Exits with 0 once it has printed what is known, sealed or not, and with 3 if an office that it was asked about gave no valid answer.`
}

func (c *resultsCmd) Run(ctx context.Context) error {
	if c.Archive != "" {
		archive, err := openArchive(c.Archive, c.Manifest)
		if err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "From the archive of the vote with the fingerprint %s\n", archive.Manifest().Fingerprint())
		return c.show(ctx, results.Archived(archive))
	}
	m, err := setup.ReadManifest(cmp.Or(c.Manifest, "manifest"))
	if err != nil {
		return err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	return c.show(ctx, results.Live(client))
}

func (c *resultsCmd) show(ctx context.Context, source results.Source) error {
	if c.Listen != "" {
		return servePages(ctx, c.Listen, web.Results(source))
	}
	all, err := c.read(ctx, source.Manifest(), results.NewReader(source))
	if err != nil {
		return err
	}
	write := map[string]func(io.Writer, ...*results.Result) error{
		"text": results.WriteText, "json": results.WriteJSON, "csv": results.WriteCSV, "excel": results.WriteSpreadsheet,
	}[c.Format]
	if err := write(os.Stdout, all...); err != nil {
		return err
	}
	for _, r := range all {
		if r.Office.State != results.Unknown {
			continue
		}
		problem := r.Office.ID + ": " + r.Office.Note()
		if r.Office.Cause == results.OtherVote || r.Office.Cause == results.OtherKeys {
			problem += ". Give the archive of this vote with --archive"
		}
		return exitError{problem, exitNotKnown}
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
