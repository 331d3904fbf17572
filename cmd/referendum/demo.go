package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"referendum/internal/lab/rehearsal/demo"
	"referendum/internal/web"
	"referendum/internal/web/results"
)

type demoCmd struct {
	For    time.Duration `default:"3m" help:"How long voting is open (default: ${default})."`
	Listen string        `default:"127.0.0.1:0" placeholder:"ADDRESS" help:"Where to serve the voting page, the results and the monitor (default: a free port of this machine)."`
	Dir    string        `placeholder:"DIR" help:"Keep the manifest and the replicas' disks and logs here. Without it, nothing is kept."`
}

func (*demoCmd) Help() string {
	return "Starts six offices of three replicas each, with simulated neighbours who keep voting, and prints credentials for you. It runs until Ctrl-C."
}

func (c *demoCmd) Run(ctx context.Context) error {
	program, err := childProgram()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	dir, discard, err := workDir(c.Dir)
	if err != nil {
		return err
	}
	defer discard()
	fmt.Println("Starting a small federation on this machine.")
	d, err := demo.Start(ctx, demo.Config{Dir: dir, Open: c.For, Program: program, Problem: func(err error) { fmt.Fprintln(os.Stderr, err) }})
	if err != nil {
		return err
	}
	defer d.Close()
	printDemo(d, "http://"+listener.Addr().String(), program[0])
	go func() {
		if err := printDemoTotals(ctx, d); err != nil && !errors.Is(err, context.Canceled) {
			fmt.Fprintln(os.Stderr, err)
		}
	}()
	return web.Serve(ctx, listener, d.Pages)
}

func printDemo(d *demo.Demo, site, program string) {
	m := d.Manifest
	closes := m.Referenda[0].Closes.Local()
	fmt.Printf("\nVoting is open until %s. Start by %s to be sure of a batch.\n\nEach of these codes votes once:\n",
		closes.Format(time.TimeOnly), m.Mixing.LastCallBefore(closes).Format(time.TimeOnly))
	for _, credential := range d.Credentials {
		fmt.Printf("  %s\n", credential.Code())
	}
	fmt.Printf("\nIn a browser:\n  vote     %s/\n  results  %s\n  monitor  %s\n", site, site+demo.ResultsPath, site+demo.MonitorPath)
	fmt.Printf(`
Or in another terminal:
  cd %[1]s
  %[2]s vote --code %[3]s --wallet mine rail=yes park=no
and after the close:
  %[2]s verify mine.receipts
  %[2]s results
  %[2]s audit

`, shellWord(filepath.Dir(d.ManifestFile)), shellWord(program), d.Credentials[0].Code())
}

// shellWord quotes a path, if it needs that to be pasted into a shell.
func shellWord(path string) string {
	if !strings.ContainsAny(path, " \t\n\"'`$&|;<>()*?[]{}!#~\\") {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}

func printDemoTotals(ctx context.Context, d *demo.Demo) error {
	reader := results.NewReader(results.Live(d.Client))
	var totals []*results.Result
	for i, referendum := range d.Manifest.Referenda {
		if _, err := d.Client.WaitSeal(ctx, referendum.District, i); err != nil {
			return err
		}
		total, err := reader.Read(ctx, i, referendum.District, results.Children)
		if err != nil {
			return err
		}
		totals = append(totals, total)
	}
	if err := results.WriteText(os.Stdout, totals...); err != nil {
		return err
	}
	fmt.Println("\nVoting has closed. The offices stay up until you press Ctrl-C.")
	return nil
}
