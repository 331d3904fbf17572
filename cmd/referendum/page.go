package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/officials/setup"
	"referendum/internal/server/certificate"
	"referendum/internal/web"
	"referendum/internal/web/page"
)

type pageCmd struct {
	Manifest      string `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Listen        string `default:"127.0.0.1:8000" placeholder:"ADDRESS" help:"Where to serve (default: ${default})."`
	Cert          string `and:"tls" placeholder:"FILE" help:"A certificate that browsers trust, in PEM. Without one, put an HTTPS proxy in front."`
	Key           string `and:"tls" placeholder:"FILE" help:"The certificate's key, in PEM."`
	Texts         string `type:"existingdir" placeholder:"DIR" help:"Translations, named like de.json."`
	Static        string `placeholder:"DIR" help:"Write the page as files for any web server, and exit."`
	WholeManifest bool   `default:"true" negatable:"" help:"Have every voter fetch the whole manifest (the default). Without it the page loads faster, but its server sees each voter's town."`
	English       bool   `help:"Print the English texts, to start a translation from, and exit."`
}

func (*pageCmd) Help() string {
	return `Browsers talk to the replicas directly, so each replica needs a certificate that they trust (see serve --cert). SIGHUP, or a change to its files, reloads the page's own.

Do not run this at a municipal office: an office that supplies its own voters' program could read their choices.`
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
	config := page.Config{Manifest: m, InParts: !c.WholeManifest}
	if c.Texts != "" {
		config.Texts = os.DirFS(c.Texts)
	}
	site, err := page.New(config)
	if err != nil {
		return err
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
