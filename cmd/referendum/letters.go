package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"referendum/federation"
	"referendum/internal/officials/letters"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
)

type lettersCmd struct {
	Print    lettersPrintCmd    `cmd:"" help:"Check an office's codes against the manifest, and write its letters."`
	Template lettersTemplateCmd `cmd:"" help:"Print the built-in template, to start your own from."`
	Texts    lettersTextsCmd    `cmd:"" help:"Print the letter's English texts, to start a translation from."`
}

type lettersTextsCmd struct{}

func (*lettersTextsCmd) Run() error {
	_, err := stdout.Write(letters.English())
	return err
}

type lettersTemplateCmd struct{}

func (*lettersTemplateCmd) Run() error {
	_, err := fmt.Fprint(stdout, letters.Template)
	return err
}

type lettersPrintCmd struct {
	Voters string `arg:"" help:"The directory that roll import made."`
	announced
	Page       string   `required:"" placeholder:"URL" help:"The address of the voting page. If the manifest names one, it must be that."`
	SecondPage string   `placeholder:"URL" help:"Where voters check their choices, on another operator's host, if the manifest does not say."`
	Address    []string `required:"" placeholder:"HEADING" sep:"none" help:"The column for one line of the address, or several joined by +. Repeat it for each line."`
	Roll       []string `placeholder:"FILE" sep:"none" help:"If the office shares a ballot box: each roll in the box."`
	Template   string   `placeholder:"FILE" help:"Your own template."`
	Language   string   `placeholder:"TAG" help:"A language that the plan has the questions in. The letter itself is built in for de, en, fr and it."`
	Texts      string   `type:"existingdir" placeholder:"DIR" help:"Translations of the letter, named like rm.json."`
	Zone       string   `placeholder:"NAME" help:"The time zone, such as Europe/Zurich (default: the plan's, or if it names none this machine's)."`
	Out        string   `required:"" placeholder:"DIR" help:"A new directory for the letters."`
}

func (c *lettersPrintCmd) Run(ctx context.Context) error {
	m, err := c.read()
	if err != nil {
		return err
	}
	if err := setup.CheckVotingPage(m, c.Page); err != nil {
		return err
	}
	second, err := setup.SecondPage(m, c.Page, c.SecondPage)
	if err != nil {
		return err
	}
	own, err := setup.ReadOwnRoll(filepath.Join(c.Voters, residents.RollName))
	if err != nil {
		return err
	}
	shared, err := readEach(c.Roll, setup.ReadRoll)
	if err != nil {
		return err
	}
	office, err := setup.OfficeOfRoll(m, own, shared)
	if err != nil {
		return err
	}
	local, err := c.localTime(m)
	if err != nil {
		return err
	}
	mailing, err := letters.NewMailing(m, office, own.Label().Office, letters.Pages{Voting: c.Page, Second: second}, c.Language, local)
	if err != nil {
		return err
	}
	var extra fs.FS
	if c.Texts != "" {
		extra = os.DirFS(c.Texts)
	}
	if found, err := mailing.Translate(c.Language, extra); err != nil {
		return err
	} else if !found && c.Template == "" {
		return fmt.Errorf("only the questions would be in the language %q, and the rest of the letter in English. "+
			"Translate what `referendum letters texts` prints, save it as DIR/%s.json, and give --texts DIR", c.Language, c.Language)
	}
	template := letters.Template
	if c.Template != "" {
		if template, err = setup.ReadText(c.Template); err != nil {
			return err
		}
	}
	// Nearly all that stays in memory is the roll, which has no pointers. So collecting often costs little.
	defer debug.SetGCPercent(debug.SetGCPercent(30))
	codes := letters.Codes{Dir: c.Voters, Roll: own, Address: c.Address}
	printed, err := mailing.Print(ctx, template, codes, c.Out)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s is secret: %d letters and %d spares, each with a code that the manifest holds.\n"+
		"Print its files from a browser, and then delete it, %s and %s.\n", c.Out, printed.Voters, printed.Spares, residents.LettersName, residents.ReserveName)
	if printed.LeftOut > 0 {
		fmt.Fprintf(stdout, "Codes that get no letter, since no question is put to their class: %d.\n", printed.LeftOut)
	}
	switch count, err := mailing.PrintTest(codes, c.Out); {
	case err != nil: // which must not keep the residents' letters back
		warn([]string{"no test letters were written: " + err.Error()})
	case count > 0:
		fmt.Fprintf(stdout, "%s has %d test letters. They are for your own testers, so do not post them.\n", filepath.Join(c.Out, letters.TestFile), count)
	}
	return nil
}

func (c *lettersPrintCmd) localTime(m *federation.Manifest) (func(time.Time) time.Time, error) {
	if c.Zone == "" {
		return func(t time.Time) time.Time { return setup.LocalTime(m, t) }, nil
	}
	zone, err := time.LoadLocation(c.Zone)
	return func(t time.Time) time.Time { return t.In(zone) }, err
}
