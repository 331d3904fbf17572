package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/correction"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
	"referendum/internal/officials/succession"
)

type rollCmd struct {
	Check   rollCheckCmd   `cmd:"" help:"Check a list of residents, and print its count and fingerprint."`
	Import  rollImportCmd  `cmd:"" help:"Draw one office's credentials from a list of residents."`
	Compare rollCompareCmd `cmd:"" help:"If towns have separate lists: find the residents who are on another town's roll too."`
}

// residentsFile is the list that both commands read.
type residentsFile struct {
	File     string `arg:"" help:"A CSV file or xlsx workbook with the columns id, name and office. It may have others."`
	Encoding string `placeholder:"NAME" help:"The encoding of the list and of --places, such as windows-1252, unless it is UTF-8 or a file has a byte-order mark."`
	Sheet    string `placeholder:"NAME" help:"The sheet to read, if a workbook has several."`

	// AnyID admits residents whose ids are words or dates among numbers. It is off because such a
	// row is usually a footer, which would get a code. Turn it on after reading the lines that
	// were refused. See journal/set-up.md.
	AnyID bool `name:"any-id" help:"Take a row for a resident even if its id looks like a footer's text."`

	IDColumn     string   `placeholder:"HEADING" name:"id-column" help:"The column of ids, if it is not called id."`
	NameColumn   []string `placeholder:"HEADING" sep:"none" help:"The column of names, if it is not called name. Repeat it for a first and a last name."`
	OfficeColumn string   `placeholder:"HEADING" help:"The column of offices, if it is not called office."`
	Place        []string `placeholder:"NAME=ID" sep:"none" help:"The office of a place that the list calls by its name. Repeat it for each."`
	Places       string   `placeholder:"FILE" help:"The same for many places: a table with the columns place and office."`

	Class       []string `placeholder:"[NAME=]ID" sep:"none" help:"A class of voters, by its id in the plan, and by the list's own name for it if that differs. Repeat it for each."`
	ClassColumn string   `placeholder:"HEADING" help:"The column of classes, if it is not called class."`
}

func (f *residentsFile) classes() (classes residents.Classes, _ error) {
	if f.ClassColumn != "" && len(f.Class) == 0 {
		return classes, errors.New("--class-column needs a --class for each class in that column")
	}
	for _, pair := range f.Class {
		name, id, found := strings.Cut(pair, "=")
		if !found {
			id = name
		}
		if err := classes.Add(name, strings.TrimSpace(id)); err != nil {
			return classes, err
		}
	}
	return classes, nil
}

func (f *residentsFile) places() (residents.Places, error) {
	places := residents.Places{}
	for _, pair := range f.Place {
		name, office, found := strings.Cut(pair, "=")
		if !found {
			return nil, fmt.Errorf(`--place %q must be a name and an office's id, as in --place "San Martino=NORTH"`, pair)
		}
		if err := places.Add(name, strings.TrimSpace(office)); err != nil {
			return nil, err
		}
	}
	if f.Places == "" {
		return places, nil
	}
	return places, places.AddFile(f.Places, f.Encoding)
}

// read runs a job on the list, and prints its faults or else its summary.
func (f *residentsFile) read(office string, job func(residents.List) (*residents.Summary, error)) (*residents.Summary, error) {
	places, err := f.places()
	if err != nil {
		return nil, err
	}
	classes, err := f.classes()
	if err != nil {
		return nil, err
	}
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
	faults := bufio.NewWriter(stdout)
	summary, err := job(residents.List{
		Reader: file, Size: info.Size(), Encoding: f.Encoding, Sheet: f.Sheet, AnyID: f.AnyID, Progress: bar.show,
		Columns: residents.Columns{ID: f.IDColumn, Name: f.NameColumn, Office: f.OfficeColumn, Class: f.ClassColumn},
		Places:  places, Office: office, Classes: classes,
		Fault: func(fault residents.Fault) {
			bar.clear()
			fmt.Fprintln(faults, fault)
		},
	})
	bar.clear()
	if err = errors.Join(err, faults.Flush()); err != nil {
		return nil, fmt.Errorf("%s: %w", f.File, err)
	}
	fmt.Fprintf(stdout, "Residents:   %d\nOffices:     %d\nFingerprint: %s\n",
		summary.Residents, len(summary.Offices), federation.Fingerprint(summary.Hash))
	if summary.Titles.Count > 0 {
		fmt.Fprintf(stdout, "Passed over: a title, on %s\n", describeLines(&summary.Titles))
	}
	if summary.Headers.Count > 0 {
		fmt.Fprintf(stdout, "Passed over: the header, which is repeated on %s\n", describeLines(&summary.Headers))
	}
	if summary.Joined.Count > 0 {
		fmt.Fprintf(stdout, "One resident each: %s of several lines, from %s. Look there for a stray quotation mark.\n",
			english.Plural(summary.Joined.Count, "row", ""), describeLines(&summary.Joined))
	}
	if summary.OneOffice {
		fmt.Fprintf(stdout, "The list has no column called office, so ALL of its residents were taken for those of %s.\n"+
			"If one of its columns gives each resident's place, name it with --office-column.\n", office)
	}
	if summary.OneClass {
		fmt.Fprintf(stdout, "The list has no column called class, so ALL of its residents were taken to be of the class %s.\n"+
			"If one of its columns gives each resident's class, name it with --class-column.\n", classes.IDs()[0])
	}
	for _, class := range classes.IDs() {
		count := 0
		for _, rows := range summary.Offices {
			count += rows.Classes[federation.FoldID(class)]
		}
		fmt.Fprintf(stdout, "Class:       %s has %s in the list\n", class, english.Plural(count, "resident", ""))
	}
	return summary, nil
}

const maxOfficesListed = 20

// printOffices lists the smallest first, since a mistyped office has few residents.
func printOffices(offices map[string]*residents.Rows) {
	ids := slices.SortedFunc(maps.Keys(offices), func(a, b string) int {
		return cmp.Or(offices[a].Count-offices[b].Count, strings.Compare(a, b))
	})
	for _, id := range ids[:min(len(ids), maxOfficesListed)] {
		fmt.Fprintf(stdout, "  %s has %s, on %s\n", id, english.Plural(offices[id].Count, "resident", ""), describeLines(offices[id]))
	}
	if more := len(ids) - maxOfficesListed; more > 0 {
		fmt.Fprintf(stdout, "  and %s, with %d or more residents each\n", english.Plural(more, "more office", ""), offices[ids[maxOfficesListed]].Count)
	}
}

func describeLines(rows *residents.Rows) string {
	var lines []string
	for _, line := range rows.Lines {
		lines = append(lines, strconv.Itoa(line))
	}
	if rows.Count > len(lines) {
		lines = append(lines, "others")
	}
	return english.PluralWord(rows.Count, "line", "") + " " + english.WordSeries(lines, "and")
}

type rollCheckCmd struct {
	residentsFile
	Office   string `placeholder:"ID" help:"The office of all residents, if the list has no column of offices."`
	Manifest string `placeholder:"FILE" help:"Also compare each office's residents with its roll in this manifest."`
}

func (c *rollCheckCmd) Run(ctx context.Context) (err error) {
	var m *federation.Manifest
	if c.Manifest != "" {
		if m, err = setup.ReadManifest(c.Manifest); err != nil {
			return err
		}
	}
	if m != nil && len(c.Class) == 0 {
		for _, class := range m.Classes {
			c.Class = append(c.Class, class.ID)
		}
	}
	summary, err := c.read(c.Office, func(list residents.List) (*residents.Summary, error) { return residents.Check(ctx, list) })
	if err != nil {
		return err
	}
	printOffices(summary.Offices)
	if m == nil {
		return nil
	}
	if differences := setup.CompareRolls(m, summary.Offices); len(differences) > 0 {
		fmt.Fprintln(stdout, strings.Join(differences, "\n"))
		return errors.New("the manifest's rolls do not match the list")
	}
	fmt.Fprintln(stdout, "Every roll in the manifest matches the list.")
	return nil
}

type rollImportCmd struct {
	residentsFile
	Office  string  `required:"" placeholder:"ID" help:"The office whose residents get credentials. If the list has no column of offices, that is all of them."`
	Reserve *uint32 `placeholder:"N" help:"How many spare credentials to draw, to replace lost letters (default: one for every 100 voters, and at least 5)."`
	Out     string  `required:"" placeholder:"DIR" help:"A new directory for the roll and the letters."`

	TestCodes *uint32 `placeholder:"N" help:"How many codes to draw for a test before the vote (default: 100). They are used only if the plan has a test."`

	Corrects  string        `and:"correction" placeholder:"FILE" help:"For a correction: the manifest of the withdrawn vote, whose office is asked for its cancellations."`
	Earlier   []string      `and:"correction" placeholder:"DIR" sep:"none" help:"The directory that roll import made for that vote. Repeat it if places have merged."`
	Newcomers string        `placeholder:"FILE" help:"For a correction: a table with the column id, of the residents whom this place did not have in the withdrawn vote."`
	Timeout   time.Duration `default:"2m" help:"How long to wait for those cancellations."`
}

func (c *rollImportCmd) recall(ctx context.Context) (residents.Earlier, error) {
	if c.Corrects == "" {
		return residents.Earlier{}, nil
	}
	m, err := setup.ReadReplaced(c.Corrects)
	if err != nil {
		return residents.Earlier{}, err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	earlier, err := correction.Recall(ctx, correction.EachWithin(c.Timeout, client), c.Earlier)
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	if office, tookPart := m.OfficeOfPlace(c.Office); err == nil && tookPart {
		err = succession.Remember(ctx, client, office, filepath.Dir(c.Corrects))
	}
	if err == nil && c.Newcomers != "" {
		earlier.Newcomers, err = residents.ReadNewcomers(c.Newcomers, c.Encoding)
	}
	return earlier, err
}

func (c *rollImportCmd) Run(ctx context.Context) error {
	reserve := residents.UsualReserve
	if c.Reserve != nil {
		reserve = int(*c.Reserve)
	}
	earlier, err := c.recall(ctx)
	if err != nil {
		return err
	}
	summary, err := c.read(c.Office, func(list residents.List) (*residents.Summary, error) {
		list.Earlier, list.TestCodes = earlier, residents.UsualTestCodes
		if c.TestCodes != nil {
			list.TestCodes = int(*c.TestCodes)
		}
		return residents.Import(ctx, list, reserve, c.Out)
	})
	if err != nil {
		return fmt.Errorf("%w; nothing was imported", err)
	}
	if c.Corrects != "" {
		fmt.Fprintf(stdout, "On paper:    %s from the withdrawn vote, with no letter\n", english.Plural(summary.Paper, "resident", ""))
	}
	if summary.Cancelled.Count > 0 {
		fmt.Fprintf(stdout, "Left out:    %s whom that vote cancelled, or left on paper at another office, on %s\n",
			english.Plural(summary.Cancelled.Count, "resident", ""), describeLines(&summary.Cancelled))
	}
	for _, note := range earlier.Notes {
		fmt.Fprintln(stdout, note)
	}
	voters := summary.Offices[federation.FoldID(c.Office)].Count
	delete(summary.Offices, federation.FoldID(c.Office))
	if len(summary.Offices) > 0 {
		fmt.Fprintf(stdout, "Left out:    %s of other offices. Look for a mistyped one:\n", english.Plural(summary.Residents-voters, "resident", ""))
		printOffices(summary.Offices)
	}
	holds := "is public: the keys"
	if len(c.Class) > 0 {
		holds = "is not for publication: the keys and classes"
	}
	fmt.Fprintf(stdout, "\n%s %s of the %d voters of %s, without names. Hand it in to the organiser, for one vote only.\n", filepath.Join(c.Out, residents.RollName), holds, voters, c.Office)
	fmt.Fprintf(stdout, "%s is secret: their credentials, for `referendum letters print`.\n", filepath.Join(c.Out, residents.LettersName))
	fmt.Fprintf(stdout, "%s is confidential: whose each key is, for the clerks.\n", filepath.Join(c.Out, residents.PollbookName))
	fmt.Fprintf(stdout, "%s is confidential: the same without the cards' numbers, for the desks that scan them.\n", filepath.Join(c.Out, residents.DeskbookName))
	if len(summary.Offices) == 0 {
		fmt.Fprintf(stdout, "%s is confidential: exchange it with the other towns, for `referendum roll compare`, since this list has none of their residents.\n", filepath.Join(c.Out, residents.EnrolledName))
	}
	if summary.Reserve > 0 {
		fmt.Fprintf(stdout, "%s is secret: %d spare credentials, to replace lost letters.\n", filepath.Join(c.Out, residents.ReserveName), summary.Reserve)
	}
	if c.TestCodes == nil || *c.TestCodes > 0 {
		fmt.Fprintf(stdout, "%s is secret: codes that can vote only in a test before the vote, if the plan has one.\n", filepath.Join(c.Out, residents.TestName))
	}
	if risk := setup.NewOutlook(federation.DefaultMixing().Floor, setup.UsualOnlinePercent).Risk(c.Office, voters); risk != "" {
		warn([]string{risk + ". Ask the organiser to count it with a neighbour; these letters stay good"})
	}
	return nil
}

func warn(warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(os.Stderr, "Warning:", warning)
	}
}
