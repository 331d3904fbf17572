package residents

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/spreadsheet"
	"referendum/sig"
)

// The files that Import makes.
const (
	RollName    = "roll"
	LettersName = "letters.csv"
	ReserveName = "reserve.csv"
)

const (
	credentialColumn = "credential"
	// keysAtOnce is how many credentials' keys are derived together, on all cores.
	keysAtOnce = 1 << 16
	maxReserve = 1 << 20
)

// Import checks a whole list, and draws a credential for each resident of
// list.Office. It makes a new directory with the roll, which is public, and the
// letters for a mail merge, which are secret: the list's own columns and each
// resident's credential. After any fault or error there is no directory.
//
// With a reserve, it also draws that many credentials that belong to nobody. They
// are as secret as the letters, and officials may issue one in place of a cancelled one.
//
// It serves one office only, so that no two offices' credentials are ever in
// one place.
func Import(ctx context.Context, list List, reserve int, dir string) (*Summary, error) {
	office := list.Office
	if err := federation.CheckID(office); err != nil {
		return nil, err
	}
	if reserve < 0 || reserve > maxReserve {
		return nil, fmt.Errorf("the reserve must be from 0 to %d", maxReserve)
	}
	s, err := newScan(list)
	if err != nil {
		return nil, err
	}
	defer s.table.close()
	if find(s.table.header, credentialColumn) >= 0 {
		return nil, errors.New("the list already has a column of credentials: import the list of residents, not the letters")
	}
	job := &importer{scan: s, office: federation.FoldID(office), room: federation.MaxRoll - reserve}
	defer job.keys.close()
	err = durable.CreateDir(dir, func(dir string) error {
		writeLetters := func(w io.Writer) error { return job.writeLetters(ctx, w) }
		if err := durable.Create(filepath.Join(dir, LettersName), durable.Secret, writeLetters); err != nil {
			return err
		}
		if job.voters == 0 {
			return fmt.Errorf("no resident in the list belongs to the office %s; if the list names places, give their offices with --place or --places", office)
		}
		if reserve > 0 {
			writeReserve := func(w io.Writer) error { return job.writeReserve(w, reserve) }
			if err := durable.Create(filepath.Join(dir, ReserveName), durable.Secret, writeReserve); err != nil {
				return err
			}
		}
		return durable.Create(filepath.Join(dir, RollName), durable.Public, func(w io.Writer) error { return job.writeRoll(ctx, w) })
	})
	if err != nil {
		return nil, err
	}
	return &s.summary, nil
}

type importer struct {
	scan   *scan
	office string // folded
	room   int    // for voters, beside the reserve

	letters *spreadsheet.Writer
	drawn   []federation.Credential // those whose keys are not derived yet
	keys    sorter
	voters  int
	reserve []sig.PublicKey // sorted
}

func (im *importer) writeLetters(ctx context.Context, w io.Writer) error {
	im.letters = spreadsheet.NewMarkedWriter(w)
	// A letter's template finds its fields by name, whatever their case in the list.
	header := slices.Clone(im.scan.table.header)
	for _, name := range columnNames {
		if place := find(header, name); place >= 0 {
			header[place] = name
		}
	}
	if err := im.letters.Write(append(header, credentialColumn)...); err != nil {
		return err
	}
	if _, err := im.scan.run(ctx, im.enrol); err != nil {
		return err
	}
	im.deriveKeys()
	return im.letters.Flush()
}

func (im *importer) enrol(person resident, r row) error {
	if federation.FoldID(person[columnOffice]) != im.office {
		return nil
	}
	if im.voters++; im.voters > im.room {
		return fmt.Errorf("a roll holds at most %d credentials, its reserve included", federation.MaxRoll)
	}
	credential, err := federation.NewCredential(im.office, rand.Reader)
	if err != nil {
		return err
	}
	if im.drawn = append(im.drawn, credential); len(im.drawn) == keysAtOnce {
		im.deriveKeys()
	}
	cells := make([]string, len(im.scan.table.header)+1)
	copy(cells, r.cells)
	cells[len(cells)-1] = credential.Code()
	return im.letters.Write(cells...)
}

func (im *importer) deriveKeys() {
	for _, key := range federation.PublicKeys(im.drawn) {
		im.keys.add(string(key[:]))
	}
	im.drawn = im.drawn[:0]
}

func (im *importer) writeReserve(w io.Writer, count int) (err error) {
	out := spreadsheet.NewWriter(w)
	if err := out.Write("number", credentialColumn); err != nil {
		return err
	}
	drawn := make([]federation.Credential, count)
	for i := range drawn {
		if drawn[i], err = federation.NewCredential(im.office, rand.Reader); err != nil {
			return err
		}
		if err := out.Write(strconv.Itoa(i+1), drawn[i].Code()); err != nil {
			return err
		}
	}
	im.reserve = federation.PublicKeys(drawn)
	slices.SortFunc(im.reserve, func(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	return out.Flush()
}

// writeRoll writes the keys sorted, which cuts their link with the list's order.
func (im *importer) writeRoll(ctx context.Context, w io.Writer) error {
	if _, err := w.Write(federation.RollStart(im.voters, len(im.reserve))); err != nil {
		return err
	}
	var done int64
	err := im.keys.each(ctx, func(key []byte) error {
		if done++; done%progressEvery == 0 {
			im.scan.progress("writing the roll", done, int64(im.voters))
		}
		_, err := w.Write(key)
		return err
	})
	for i := 0; err == nil && i < len(im.reserve); i++ {
		_, err = w.Write(im.reserve[i][:])
	}
	return err
}
