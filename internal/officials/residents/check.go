// Package residents reads a list of residents, as a spreadsheet saves it, and
// draws one office's credentials from it. Lists of any length are read once, in
// bounded memory. Names stop here: a roll holds only public keys.
package residents

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"referendum/federation"
)

// progressEvery is the number of rows between two reports of progress.
const progressEvery = 8192

// A List is a CSV file or an xlsx workbook that gives each resident an id, a name
// and an office. It may have other columns.
type List struct {
	headless bool // for [VisitRows]

	Reader   io.Reader
	Size     int64  // in bytes, if known; only for Progress
	Encoding string // of a file without a byte-order mark; empty means UTF-8
	Sheet    string // of a workbook that has several
	AnyID    bool   // no id is taken for the text of a footer
	Columns  Columns
	Places   Places  // for a column of offices that holds names, and not ids
	Office   string  // everybody's office, if the list has no such column
	Classes  Classes // with any, each resident has one; a single class needs no column
	Earlier  Earlier // for a correction; the list is read as if it lacked those who are left out
	// TestCodes is how many [Import] draws for a test before the vote.
	TestCodes int

	// Fault, if set, is told of every fault, in the order of the lines.
	Fault func(Fault)
	// Progress, if set, is told now and then how far a stage has come.
	Progress func(stage string, done, total int64)
}

// A Fault is one thing that is wrong with one line.
type Fault struct {
	Line    int
	Problem string
}

func (f Fault) Error() string { return fmt.Sprintf("line %d: %s", f.Line, f.Problem) }

// ErrFaulty means that the list has faults, and that List.Fault was told of all.
var ErrFaulty = errors.New("the list has faults")

// A Summary describes a list that has no faults.
type Summary struct {
	Residents int
	Offices   map[string]*Rows // by federation.FoldID of their id
	Titles    Rows             // what stands above the header, and was passed over
	Headers   Rows             // repeats of the header, which were passed over
	Joined    Rows             // rows of several lines, each of which has the cells of a row
	Cancelled Rows             // of those whom List.Earlier leaves out
	Paper     int              // the voters whom Import gave no letter, by List.Earlier
	OneOffice bool             // the list has no column of offices, so all were taken for List.Office's
	OneClass  bool             // the same for its one class
	Reserve   int              // the spare credentials that Import drew
	// Hash is SHA-256 of a line "id TAB office TAB name LF" for each resident, in
	// byte order. So it ignores the order of rows and how the file was saved.
	// In a list with classes, a TAB and the folded id of the class follow the name.
	Hash [32]byte
}

// Rows are some rows of a list that have something in common.
type Rows struct {
	Count   int
	Lines   []int          // of the first few
	Classes map[string]int // the parts of an office's Count, by folded id

	hash hash.Hash // of an office's lines, as in Summary.Hash but with the office left out
}

// Register returns the start of the fingerprint of one office's residents.
func (r *Rows) Register() uint64 { return binary.BigEndian.Uint64(r.hash.Sum(nil)) }

const maxLinesKept = 5

func (r *Rows) add(line int) {
	if r.Count++; len(r.Lines) < maxLinesKept {
		r.Lines = append(r.Lines, line)
	}
}

// Check reads a whole list.
func Check(ctx context.Context, list List) (*Summary, error) {
	s, err := newScan(list)
	if err != nil {
		return nil, err
	}
	defer s.table.close()
	return s.run(ctx, func(resident, row) error { return nil })
}

// A scan is one reading of a list.
type scan struct {
	list    List
	input   countingReader
	table   *table
	summary Summary
	carrier *carrier
	offices map[string]string // what officeOf made of each cell so far
	classes map[string]string // and classOf
	spelt   map[string]string // the first spelling of each office, by federation.FoldID

	firstID string
	counts  counts

	byID, byForm, faults sorter
	faulty               bool
}

func newScan(list List) (s *scan, err error) {
	if list.Office != "" {
		if err := federation.CheckID(list.Office); err != nil {
			return nil, err
		}
	}
	s = &scan{list: list, input: countingReader{Reader: list.Reader}, offices: map[string]string{}, classes: map[string]string{}, spelt: map[string]string{}}
	s.carrier = newCarrier(list.Earlier, list.Office)
	list.Reader = &s.input
	if s.table, err = openTable(list); err != nil {
		return nil, err
	}
	s.summary = Summary{Offices: map[string]*Rows{}, OneOffice: len(s.table.columns[columnOffice]) == 0}
	s.summary.OneClass = len(list.Classes.ids) > 0 && len(s.table.columns[columnClass]) == 0
	return s, nil
}

// run calls visit with each resident for as long as it has seen no fault.
// Repeated ids come to light only at the end.
func (s *scan) run(ctx context.Context, visit func(resident, row) error) (*Summary, error) {
	defer s.byID.close()
	defer s.byForm.close()
	defer s.faults.close()
	if err := s.readRows(ctx, visit); err != nil {
		return nil, err
	}
	for _, fault := range s.counts.footers() {
		s.report(fault)
	}
	if err := s.compareIDs(ctx); err != nil {
		return nil, err
	}
	if err := s.compareForms(ctx); err != nil {
		return nil, err
	}
	switch {
	case s.faulty:
		return nil, s.listFaults(ctx)
	case s.summary.Residents == 0:
		return nil, errors.New("there is no resident below the header")
	}
	return &s.summary, s.carrier.checkFound()
}

func (s *scan) readRows(ctx context.Context, visit func(resident, row) error) error {
	var fault Fault
	for rows := 0; ; rows++ {
		if rows%progressEvery == 0 {
			s.progress("reading", s.input.count, s.list.Size)
			if ctx.Err() != nil {
				return ctx.Err()
			}
		}
		r, err := s.table.next()
		switch {
		case err == nil:
			if err := s.take(r, visit); err != nil {
				return err
			}
		case errors.As(err, &fault):
			s.report(fault)
		case errors.Is(err, io.EOF):
			return nil
		default:
			return err
		}
	}
}

func (s *scan) take(r row, visit func(resident, row) error) error {
	if slices.ContainsFunc(r.cells, garbled) {
		return wrongEncoding(r.line)
	}
	if s.passOver(r) {
		return nil
	}
	if r.inner != nil {
		s.summary.Joined.add(r.line)
	}
	person := s.resident(r)
	person = s.carrier.bringBack(person)
	if problem := s.carrier.meet(person, r.line); problem != "" {
		s.report(Fault{r.line, problem})
	}
	if s.carrier.leavesOut(person) {
		s.summary.Cancelled.add(r.line)
		return nil
	}
	class, described := federation.FoldID(person[columnClass]), person[columnName]
	if class != "" {
		described += "\t" + class
	}
	if person[columnID] != "" {
		// No cell holds a control character, so these sort by id and then by line.
		s.byID.add(person[columnID], "\t", lineKey(r.line), person[columnOffice], "\t", described)
		s.noteForms(personOf(person), r.line)
	}
	s.summary.Residents++
	if s.faulty {
		return nil
	}
	office := federation.FoldID(person[columnOffice])
	rows := s.summary.Offices[office]
	if rows == nil {
		if len(s.summary.Offices) == federation.MaxOffices {
			return fmt.Errorf("line %d: the list names more than %d offices", r.line, federation.MaxOffices)
		}
		rows = &Rows{hash: sha256.New(), Classes: map[string]int{}}
		s.summary.Offices[office] = rows
	}
	rows.add(r.line)
	if class != "" {
		rows.Classes[class]++
	}
	return visit(person, r)
}

// passOver reports whether a row is a title or a header.
func (s *scan) passOver(r row) bool {
	kind, problem := s.table.kindOf(r)
	switch kind {
	case titleRow:
		s.summary.Titles.add(r.line)
	case repeatedHeader:
		s.summary.Headers.add(r.line)
	case faultyRow:
		s.report(Fault{r.line, problem})
	}
	return kind != dataRow
}

// compareIDs finds the repeated ids, which sorting has brought together, and
// hashes the list on the way.
func (s *scan) compareIDs(ctx context.Context) error {
	var (
		whole        = sha256.New()
		text, lastID []byte
		first        int // the line on which lastID came first
		done         int64
	)
	err := s.byID.each(ctx, func(record []byte) error {
		if done++; done%progressEvery == 0 {
			s.progress("comparing ids", done, int64(s.summary.Residents))
		}
		id, rest, _ := bytes.Cut(record, []byte{'\t'})
		if bytes.Equal(id, lastID) {
			s.report(Fault{lineOf(rest), fmt.Sprintf("the id %q is also on line %d", id, first)})
			return nil
		}
		lastID, first = append(lastID[:0], id...), lineOf(rest)
		text = append(append(append(text[:0], record[:len(id)+1]...), rest[lineBytes:]...), '\n')
		whole.Write(text)
		office, name, _ := bytes.Cut(text[len(id)+1:], []byte{'\t'})
		if rows := s.summary.Offices[federation.FoldID(string(office))]; rows != nil {
			rows.hash.Write(text[:len(id)+1])
			rows.hash.Write(name)
		}
		return nil
	})
	whole.Sum(s.summary.Hash[:0])
	return err
}

// report keeps a fault for later, so that all can be listed in order however
// many there are.
func (s *scan) report(f Fault) {
	s.faulty = true
	s.faults.add(lineKey(f.Line), f.Problem)
}

func (s *scan) listFaults(ctx context.Context) error {
	var lines, last int
	err := s.faults.each(ctx, func(record []byte) error {
		fault := Fault{lineOf(record), string(record[lineBytes:])}
		if fault.Line != last {
			lines, last = lines+1, fault.Line
		}
		if s.list.Fault != nil {
			s.list.Fault(fault)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return fmt.Errorf("%w, on %d of its lines", ErrFaulty, lines)
}

func (s *scan) progress(stage string, done, total int64) {
	if s.list.Progress != nil {
		s.list.Progress(stage, done, total)
	}
}

// lineBytes is the width of a line's number in a record. It is big-endian, so
// records sort by it.
const lineBytes = 8

func lineKey(line int) string {
	var key [lineBytes]byte
	binary.BigEndian.PutUint64(key[:], uint64(line))
	return string(key[:])
}

func lineOf(record []byte) int { return int(binary.BigEndian.Uint64(record)) }

type countingReader struct {
	io.Reader
	count int64
}

func (r *countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.count += int64(n)
	return n, err
}
