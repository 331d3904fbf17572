package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"time"

	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/officials/setup"
	"referendum/internal/server/certificate"
	"referendum/internal/transport"
	"referendum/internal/web"
	"referendum/internal/web/page"
	"referendum/internal/web/static"
)

type pageCmd struct {
	Manifest string    `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Listen   string    `default:"127.0.0.1:8000" placeholder:"ADDRESS" help:"Where to serve (default: ${default})."`
	Cert     string    `and:"tls" placeholder:"FILE" help:"A certificate that browsers trust, in PEM. Without one, put an HTTPS proxy in front."`
	Key      string    `and:"tls" placeholder:"FILE" help:"The certificate's key, in PEM."`
	Build    pageBuild `embed:""`
	Static   string    `xor:"mode" placeholder:"DIR" help:"Write the page as files for any web server, and exit."`
	Check    string    `xor:"mode" placeholder:"URL" help:"Compare the page at this address with the one that this command would serve, and exit."`
	English  bool      `help:"Print the English texts, to start a translation from, and exit."`
}

// pageBuild has the options on which the page's files depend.
type pageBuild struct {
	Texts         string `type:"existingdir" placeholder:"DIR" help:"Translations of the voting page, named like de.json."`
	WholeManifest bool   `default:"true" negatable:"" help:"Have every voter fetch the whole manifest (the default). Without it the page loads faster, but its server sees each voter's town."`
}

func (b pageBuild) site(m *federation.Manifest) (*page.Site, error) {
	config := page.Config{Manifest: m, InParts: !b.WholeManifest}
	if b.Texts != "" {
		config.Texts = os.DirFS(b.Texts)
	}
	return page.New(config)
}

func (*pageCmd) Help() string {
	return `Browsers talk to the replicas directly, so each replica needs a certificate that they trust (see serve --cert). SIGHUP, or a change to its files, reloads the page's own.

Do not run this at a municipal office: an office that supplies its own voters' program could read their choices.

With --check it exits with 0 if the page is the true one, 2 if it differs, and 3 if it could not be fetched.`
}

func (c *pageCmd) Run(ctx context.Context) error {
	if c.English {
		_, err := os.Stdout.Write(page.English())
		return err
	}
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	site, err := c.Build.site(m)
	if err != nil {
		return err
	}
	if c.Check != "" {
		return c.check(ctx, site)
	}
	if c.Static != "" {
		return site.Write(c.Static)
	}
	go followAmendments(ctx, m, c.Manifest)
	if c.Cert == "" {
		return servePages(ctx, c.Listen, site)
	}
	renewable, err := certificate.Open(c.Cert, c.Key)
	if err != nil {
		return err
	}
	go renewable.Follow(ctx, outliveTerminal(), slog.Default())
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	fmt.Printf("Serving at https://%s/\n", listener.Addr())
	return web.ServeTLS(ctx, listener, site, renewable.Current)
}

func (c *pageCmd) check(ctx context.Context, site *page.Site) error {
	address, err := page.ParseAddress(c.Check)
	if err != nil {
		return err
	}
	switch err := comparePage(ctx, site, address); {
	case errors.Is(err, static.ErrDiffers):
		return exitError{fmt.Sprintf("this is not the true page: %v. An honest page differs too if it was made by another release, "+
			"or from another manifest, or with other --texts or --whole-manifest", err), exitNo}
	case err != nil:
		return exitError{fmt.Sprintf("not known: %v", err), exitNotKnown}
	}
	fmt.Fprintf(stdout, "The page at %s is the true one, in every encoding.\n", address.Redacted())
	return nil
}

func comparePage(ctx context.Context, site *page.Site, address *url.URL) error {
	const patience = 5 * time.Minute // for up to 60 MB
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return site.Compare(ctx, transport.Web, address)
}

// followAmendments has the manifest learn those that come to lie beside it, until ctx ends.
func followAmendments(ctx context.Context, m *federation.Manifest, manifestFile string) {
	var last error
	for pause.For(ctx, time.Second) == nil {
		err := setup.ReadAmendments(m, manifestFile)
		if err != nil && last == nil {
			slog.Warn("cannot read the amendments", "error", err)
		}
		last = err
	}
}
