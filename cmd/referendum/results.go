package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/internal/web"
	"referendum/internal/web/ech"
	"referendum/internal/web/results"
	"referendum/internal/web/texts"
)

type resultsCmd struct {
	Referendum []string `arg:"" optional:"" help:"The referenda to print (default: all)."`
	Manifest   string   `placeholder:"FILE" help:"The frozen manifest. An archive must hold the same one. Without an archive, the default is manifest."`
	Archive    string   `type:"existingdir" placeholder:"DIR" help:"Read this archive, offline, and not the offices."`
	Office     string   `placeholder:"ID" xor:"office" help:"Print this office's figures (default: each referendum's district)."`
	All        bool     `xor:"all" help:"List every office beneath, and not only the children."`
	Format     string   `enum:"text,json,csv,excel,nist,ech-0252,ech-0252-v1,record" default:"text" help:"One of text, json, csv, excel (CSV marked so that Excel reads its accents), nist (NIST SP 1500-100), ech-0252 (a Swiss canton's delivery, in version 2.0), ech-0252-v1 and record (HTML to print and sign)."`
	Sender     string   `placeholder:"ID" help:"The sender of an eCH-0252 delivery, such as its sedex id."`
	Language   string   `default:"en" placeholder:"TAG" help:"The language of a record (default: ${default})."`
	Texts      string   `type:"existingdir" placeholder:"DIR" help:"Translations of the pages and records, named like de.json."`
	English    bool     `help:"Print the English texts, to start a translation from, and exit."`
	Listen     string   `placeholder:"ADDR" xor:"office,all" help:"Serve the results pages at this address, such as localhost:8080, and print nothing."`
	Static     string   `placeholder:"DIR" xor:"office,all" help:"Write the pages as files for any web server, and keep renewing them. From an archive, write them once."`
}

func (*resultsCmd) Help() string {
	return `Shows only figures from seals whose signatures and sums it has checked. To recount the ballots behind them, use audit.

Once the servers have gone on to another vote, give the archive of this one.

Exits with 0 once it has printed what is known, sealed or not, and with 3 if an office that it was asked about gave no valid answer, the returns of paper ballots could not be read, or a record cannot be signed yet.`
}

func (c *resultsCmd) Run(ctx context.Context) error {
	if c.English {
		_, err := os.Stdout.Write(results.English())
		return err
	}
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
	var extra fs.FS
	if c.Texts != "" {
		extra = os.DirFS(c.Texts)
	}
	languages, err := results.ReadTexts(extra)
	if err != nil {
		return err
	}
	if c.Listen != "" {
		return servePages(ctx, c.Listen, web.Results(source, languages))
	}
	if c.Static != "" {
		return c.writeFolder(ctx, source, languages)
	}
	if version, isDelivery := ech.Versions[c.Format]; isDelivery {
		return c.deliver(ctx, source, version)
	}
	all, err := results.ReadOnce(source, func(reader *results.Reader) ([]*results.Result, error) { return c.read(ctx, source.Manifest(), reader) })
	if err != nil {
		return err
	}
	if c.Format == "record" {
		return c.printRecords(source.Manifest(), languages, all)
	}
	write := map[string]func(io.Writer, ...*results.Result) error{
		"text": results.WriteText, "json": results.WriteJSON, "csv": results.WriteCSV, "excel": results.WriteSpreadsheet, "nist": results.WriteNIST,
	}[c.Format]
	if err := write(os.Stdout, all...); err != nil {
		return err
	}
	for _, r := range all {
		if r.UnreadAbove != nil {
			warn([]string{fmt.Sprintf("%s could not be read, so it is not known whether the totals above count %s", r.UnreadAbove[0].ID, r.Office.ID)})
		}
	}
	if c.Format == "nist" { // which has no word for an office that could not be read
		return notKnown(results.CheckKnownBeneath(all...))
	}
	return notKnown(results.CheckKnown(all...))
}

// notKnown gives the error of a check of results its exit status.
func notKnown(err error) error {
	if err == nil {
		return nil
	}
	return exitError{err.Error(), exitNotKnown}
}

func (c *resultsCmd) writeFolder(ctx context.Context, source results.Source, languages map[string]texts.Texts) error {
	folder := web.NewFolder(c.Static, source, languages)
	if c.Archive != "" {
		if err := folder.Renew(ctx); err != nil {
			return err
		}
		all, err := results.NewReader(source).ReadEach(ctx, nil, results.District, results.Alone)
		return cmp.Or(err, notKnown(results.CheckKnown(all...)))
	}
	outliveTerminal()
	fmt.Printf("Keeping the results in %s\n", c.Static)
	if err := folder.Follow(ctx); ctx.Err() == nil {
		return err
	}
	return nil // like a server, it was told to stop
}

func (c *resultsCmd) printRecords(m *federation.Manifest, languages map[string]texts.Texts, all []*results.Result) error {
	if len(all) == 0 {
		return fmt.Errorf("%s takes part in no referendum", c.Office)
	}
	for _, r := range all {
		if r.Seal == nil {
			return exitError{fmt.Sprintf("there is no record of %s at %s: %s", r.Referendum.ID, r.Office.ID, r.Note(r.Office)), exitNotKnown}
		}
	}
	if err := web.WriteRecords(os.Stdout, m, languages, c.Language, all...); err != nil {
		return err
	}
	for _, r := range all {
		if unread := r.Record().Unread; unread != nil {
			return exitError{fmt.Sprintf("the record of %s is incomplete: %s could not be read. Try again, or use an archive", r.Referendum.ID, unread[0].ID), exitNotKnown}
		}
		if r.Record().Early {
			return exitError{fmt.Sprintf("the record of %s cannot be signed until the towns have made their returns", r.Referendum.ID), exitNotKnown}
		}
	}
	return nil
}

func (c *resultsCmd) read(ctx context.Context, m *federation.Manifest, reader *results.Reader) ([]*results.Result, error) {
	referenda, err := c.referenda(m)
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
	if c.Format == "record" {
		depth = results.Full
	}
	return reader.ReadEach(ctx, referenda, office, depth)
}

func (c *resultsCmd) referenda(m *federation.Manifest) ([]int, error) {
	return readEach(c.Referendum, func(id string) (int, error) { return findReferendum(m, id) })
}

// findReferendum refuses the test, which has no result and takes no order.
func findReferendum(m *federation.Manifest, id string) (int, error) {
	referendum, err := findReferendumOrTest(m, id)
	if err == nil && m.IsTest(referendum) {
		return 0, fmt.Errorf("%q is no question of the vote: `referendum test report` shows how it went", id)
	}
	return referendum, err
}

func findReferendumOrTest(m *federation.Manifest, id string) (int, error) {
	referendum, found := m.ReferendumIndex(id)
	if !found {
		return 0, fmt.Errorf("the manifest has no referendum %q", id)
	}
	return referendum, nil
}

func servePages(ctx context.Context, address string, pages http.Handler) error {
	outliveTerminal()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	fmt.Printf("Serving at http://%s/\n", listener.Addr())
	return web.Serve(ctx, listener, pages)
}
