package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"referendum/federation"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
)

type rollCmd struct {
	Check  rollCheckCmd  `cmd:"" help:"Check a list of residents, and print its count and fingerprint."`
	Import rollImportCmd `cmd:"" help:"Draw one office's credentials from a list of residents."`
}

// residentsFile is the list that both commands read.
type residentsFile struct {
	File     string `arg:"" help:"CSV with the columns id, name and office. It may have others."`
	Encoding string `placeholder:"NAME" help:"The file's encoding, such as windows-1252, unless it is UTF-8 or has a byte-order mark."`
}

// read runs a job on the list, and prints its faults or else its summary.
func (f *residentsFile) read(job func(residents.List) (*residents.Summary, error)) (*residents.Summary, error) {
	file, err := os.Open(f.File)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var bar progress
	faults := bufio.NewWriter(os.Stdout)
	summary, err := job(residents.List{
		Reader: file, Size: info.Size(), Encoding: f.Encoding, Progress: bar.show,
		Fault: func(fault residents.Fault) {
			bar.clear()
			fmt.Fprintln(faults, fault)
		},
	})
	bar.clear()
	if err = errors.Join(err, faults.Flush()); err != nil {
		return nil, fmt.Errorf("%s: %w", f.File, err)
	}
	fmt.Printf("Residents:   %d\nOffices:     %d\nFingerprint: %s\n",
		summary.Residents, len(summary.Offices), federation.Fingerprint(summary.Hash))
	return summary, nil
}

type rollCheckCmd struct {
	residentsFile
	Manifest string `placeholder:"FILE" help:"Also compare each office's count with its roll in this manifest."`
}

func (c *rollCheckCmd) Run(ctx context.Context) (err error) {
	var m *federation.Manifest
	if c.Manifest != "" {
		if m, err = setup.ReadManifest(c.Manifest); err != nil {
			return err
		}
	}
	summary, err := c.read(func(list residents.List) (*residents.Summary, error) { return residents.Check(ctx, list) })
	if err != nil || m == nil {
		return err
	}
	if differences := setup.CompareRolls(m, summary.Offices); len(differences) > 0 {
		fmt.Println(strings.Join(differences, "\n"))
		return errors.New("the manifest's rolls do not match the list")
	}
	fmt.Println("Every roll in the manifest has the size that the list gives it.")
	return nil
}

type rollImportCmd struct {
	residentsFile
	Office  string `required:"" placeholder:"ID" help:"The office whose residents get credentials."`
	Reserve int    `placeholder:"N" help:"Also draw this many spare credentials, to replace lost letters."`
	Out     string `required:"" placeholder:"DIR" help:"A new directory for the roll and the letters."`
}

func (c *rollImportCmd) Run(ctx context.Context) error {
	summary, err := c.read(func(list residents.List) (*residents.Summary, error) {
		return residents.Import(ctx, list, c.Office, c.Reserve, c.Out)
	})
	if err != nil {
		return fmt.Errorf("%w; nothing was imported", err)
	}
	voters := summary.Offices[federation.FoldID(c.Office)]
	fmt.Printf("\n%s is public: the keys of the %d voters of %s, without names.\n", filepath.Join(c.Out, residents.RollName), voters, c.Office)
	fmt.Printf("%s is secret: their credentials, for a mail merge.\n", filepath.Join(c.Out, residents.LettersName))
	if c.Reserve > 0 {
		fmt.Printf("%s is secret: %d spare credentials, to replace lost letters.\n", filepath.Join(c.Out, residents.ReserveName), c.Reserve)
	}
	if risk := setup.RollRisk(c.Office, voters, federation.DefaultMixing().Floor); risk != "" {
		warn([]string{risk + ". Ask the organiser to count it with a neighbour; these letters stay good"})
	}
	return nil
}

func warn(warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(os.Stderr, "Warning:", warning)
	}
}
