// Command checker holds the record of a rehearsal against the promises that
// the documentation makes. It is written from docs/ alone and imports no
// package of this module, so that it does not share the product's mistakes.
// See docs/checker.md.
package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type checkCmd struct {
	Dirs    []string      `arg:"" help:"Directories of one rehearsal, one for each machine." type:"existingdir"`
	Archive []string      `help:"An archive of the public data. May be repeated. The default is DIR/archive." type:"existingdir"`
	Live    bool          `help:"Ask the running replicas for what no archive has, and for a proof of each saved ballot."`
	Slack   time.Duration `help:"How far the machines' clocks may differ." default:"100ms"`

	status int
}

func (c *checkCmd) Run(ctx context.Context) error {
	var dirs []fs.FS
	for _, dir := range c.Dirs {
		dirs = append(dirs, os.DirFS(dir))
		c.Archive = append(c.Archive, filepath.Join(dir, "archive"))
	}
	m, err := findManifest(dirs)
	if err != nil {
		return err
	}
	data := &public{m: m}
	for _, dir := range c.Archive {
		data.archives = append(data.archives, os.DirFS(dir))
	}
	if c.Live {
		data.live = newClient(ctx, m, 30*time.Second).askOffice
	}
	found, err := check(m, dirs, data, c.Slack.Seconds())
	if err != nil {
		return err
	}
	c.status = found.print(os.Stdout)
	return nil
}

type watchCmd struct {
	Dir   string        `arg:"" help:"The directory of a rehearsal that is running. The answers go to DIR/watch.jsonl." type:"existingdir"`
	Every time.Duration `help:"The pause between rounds of questions to one replica." default:"400ms"`
	For   time.Duration `help:"When to stop, if no signal comes first." default:"1h"`
}

func (c *watchCmd) Run(ctx context.Context) error {
	m, err := findManifest([]fs.FS{os.DirFS(c.Dir)})
	if err != nil {
		return err
	}
	out, err := os.OpenFile(filepath.Join(c.Dir, watchFile), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer out.Close()
	ctx, stop := context.WithTimeout(ctx, c.For)
	defer stop()
	if err := watch(ctx, m, c.Every, out); err != nil {
		return err
	}
	return out.Sync()
}

func main() {
	var cli struct {
		Check checkCmd `cmd:"" help:"Check a record. Exits with 0 if it passes, 2 on a breach, and 3 if data is missing."`
		Watch watchCmd `cmd:"" help:"Record what every replica answers in public while a rehearsal runs."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := kong.Parse(&cli, kong.BindTo(ctx, (*context.Context)(nil))).Run()
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "checker:", err)
		os.Exit(1)
	}
	os.Exit(cli.Check.status)
}
