package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
)

// scansAtOnce is how many cards are registered before their lines are printed.
const scansAtOnce = 4096

type deskScanCmd struct {
	List       string   `placeholder:"FILE" help:"In place of a scanner: a file with a card's number on each line, or a table with a column card or id."`
	Office     string   `required:"" placeholder:"ID" help:"The desk's office."`
	Key        string   `required:"" placeholder:"FILE" help:"The desk's .key file."`
	PollBook   []string `placeholder:"FILE" sep:"none" help:"The desk's book (default: deskbook.csv, unless there is a pollbook.csv). Repeat it for each place that shares its box."`
	Tray       string   `placeholder:"NAME" help:"For a list that has grown: the name that its first reading printed. A name of your own only tells apart two lists of the same cards."`
	Referendum []string `placeholder:"ID" help:"Each question that these cards are for (default: all of the office's)."`
	errand
}

// cardsRefusedError has its own exit status, since a desk that refuses a card has worked as it should.
type cardsRefusedError struct{}

func (cardsRefusedError) Error() string {
	return "some ballots must stay out of the box: see the lines with REFUSE and PARTLY"
}
func (cardsRefusedError) ExitCode() int { return 2 }

// A reading is one run of the command.
type reading struct {
	clerk.Tray
	verdicts map[clerk.Verdict]int
	keyFile  string
	name     string // of the tray, for the clerk
	warned   bool   // that the desk's notes cannot be kept
}

func (c *deskScanCmd) Run(ctx context.Context) error {
	r, err := c.begin()
	if err != nil {
		return err
	}
	defer r.Client.Close()
	if len(c.PollBook) == 0 {
		c.PollBook = []string{usualBook()}
	}
	if r.Books = c.PollBook; c.List != "" {
		return r.finish(r.readList(ctx, c.List, c.PollBook))
	}
	return r.finish(r.readScanner(ctx, c.PollBook))
}

// usualBook prefers a poll book that is at hand anyway, since that has the newcomers, and serves a list of ids.
func usualBook() string {
	if _, err := os.Stat(residents.PollbookName); err == nil {
		return residents.PollbookName
	}
	return residents.DeskbookName
}

func (c *deskScanCmd) begin() (*reading, error) {
	m, office, err := c.findOffice(c.Office)
	if err != nil {
		return nil, err
	}
	r := &reading{Tray: clerk.Tray{Office: office, Timeout: c.Timeout}, verdicts: map[clerk.Verdict]int{}, keyFile: c.Key, name: c.Tray}
	if err := equip(&r.Tray, m, c.Key, c.Referendum); err != nil {
		return nil, err
	}
	r.Client = remote.NewClient(m, remote.ClientConfig{Official: true})
	return r, nil
}

// equip gives a tray the desk's key, and the questions that its cards are for.
func equip(t *clerk.Tray, m *federation.Manifest, keyFile string, referenda []string) (err error) {
	if t.Key, err = setup.ReadKey(keyFile); err == nil {
		t.Lanes, err = findLanes(m, t.Office, referenda)
	}
	return err
}

func (r *reading) readList(ctx context.Context, path string, books []string) error {
	pile, err := clerk.ReadPile(path, books)
	if err != nil {
		return err
	}
	for _, note := range pile.Notes {
		fmt.Fprintln(os.Stderr, note)
	}
	if err = r.BeginList(r.keyFile, pile, r.name); errors.Is(err, clerk.ErrOtherPile) {
		return err
	}
	r.warnOfNotes(err, "this list cannot grow")
	r.name = cmp.Or(r.name, pile.Name)
	for some := range slices.Chunk(pile.Scans, scansAtOnce) {
		if err := r.register(ctx, some); err != nil {
			return fmt.Errorf("the list is not done, and is safe to read again: %w", err)
		}
	}
	return nil
}

// readScanner answers each card at once. Those that are read meanwhile go together.
func (r *reading) readScanner(ctx context.Context, books []string) error {
	cards, err := clerk.ReadCards(books)
	if err != nil {
		return err
	}
	if len(cards) == 0 {
		return errors.New("the poll book has no column card, so give a --list with a column id")
	}
	const lost = "a card that is UNKNOWN when this session ends may then be a SECOND CARD"
	r.warnOfNotes(r.BeginScanner(r.keyFile), lost)
	defer func() { r.warnOfNotes(r.EndScanner(), lost) }()
	fmt.Fprintln(os.Stderr, "Scan the cards, and end with Ctrl-D. Scan no card again that has been accepted.")
	lines, waiting := bufio.NewScanner(os.Stdin), make(chan clerk.Scan, scansAtOnce)
	lines.Split(splitScans)
	go func() {
		defer close(waiting)
		for lines.Scan() {
			if strings.TrimSpace(lines.Text()) != "" {
				waiting <- cards.Scan(lines.Text())
			}
		}
	}()
	for {
		var scans []clerk.Scan
		select {
		case <-ctx.Done():
			return ctx.Err()
		case first, more := <-waiting:
			if !more {
				return lines.Err()
			}
			scans = append(scans, first)
		}
		for range len(waiting) {
			scans = append(scans, <-waiting)
		}
		r.warnOfNotes(r.NoteScans(scans), lost)
		// An office that was silent may be back for the next card.
		err := r.register(ctx, scans)
		if stdout.err.Load() != nil {
			return err
		}
		if r.Shown(scans); errors.Is(err, api.ErrRefused) {
			return err
		} else if err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}
}

// splitScans ends a scan at each suffix that scanners send.
func splitScans(data []byte, atEOF bool) (advance int, scan []byte, _ error) {
	if end := bytes.IndexAny(data, "\r\n\t"); end >= 0 {
		return end + 1, data[:end], nil
	}
	return bufio.ScanLines(data, atEOF)
}

// register prints a line for each card, and returns the first reason why one is not known.
func (r *reading) register(ctx context.Context, scans []clerk.Scan) (trouble error) {
	r.Register(ctx, scans)
	var text []byte
	for i := range scans {
		verdict, line := scans[i].Verdict()
		r.verdicts[verdict]++
		text, trouble = fmt.Appendln(text, line), cmp.Or(trouble, scans[i].Err)
	}
	_, err := stdout.Write(text)
	return cmp.Or(err, trouble)
}

func (r *reading) warnOfNotes(err error, consequence string) {
	if err != nil && !r.warned {
		r.warned = true
		warn([]string{fmt.Sprintf("this desk cannot keep its notes, so %s: %v", consequence, err)})
	}
}

func (r *reading) finish(err error) error {
	var counts []string
	for _, verdict := range clerk.Verdicts {
		if n := r.verdicts[verdict]; n > 0 {
			counts = append(counts, fmt.Sprint(n, " ", verdict))
		}
	}
	if counts != nil {
		fmt.Fprintf(os.Stderr, "Tray %s: %s.\n", cmp.Or(r.name, "of this session"), strings.Join(counts, ", "))
	}
	switch {
	case err != nil:
		return err
	case r.verdicts[clerk.Unknown] > 0:
		return errors.New("read each card that is still UNKNOWN again, at this desk and in the same way")
	case r.verdicts[clerk.Refuse]+r.verdicts[clerk.Partly] > 0:
		return cardsRefusedError{}
	}
	return nil
}
