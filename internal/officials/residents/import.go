package residents

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/spreadsheet"
	"referendum/merkle"
	"referendum/sig"
)

// The files that Import makes.
const (
	RollName     = "roll"         // public: the keys alone
	LettersName  = "letters.csv"  // secret: the list's own columns, and each resident's credential
	PollbookName = "pollbook.csv" // confidential: id, name and key, with which a clerk finds a resident on the roll
	DeskbookName = "deskbook.csv" // confidential: the poll book with a hash in place of each card's number
	ReserveName  = "reserve.csv"  // secret: id and credential of each spare, if there is a reserve
)

// CredentialColumn is the heading of the codes, in the letters and the reserve.
const CredentialColumn = "credential"

// CardColumn is the heading, in the poll book, of the numbers that the letters show as barcodes.
const CardColumn = "card"

// WaiverColumn is the heading, in the poll book, of [federation.Credential.LockedWaiver].
const WaiverColumn = "waiver"

// WaiverPrefix stands before a waiver's base64, which a spreadsheet could take for a formula.
const WaiverPrefix = "W"

// OwedColumn is the heading, in a correction's poll book, of [Earlier.Owed].
const OwedColumn = "owed"

const (
	// keysAtOnce is how many credentials' keys are derived together, on all cores.
	keysAtOnce  = 1 << 16
	maxReserve  = 1 << 20
	sparePrefix = "reserve-"
)

// UsualReserve asks Import for one spare credential for every hundred voters, and at least five, in each class.
const UsualReserve = -1

var errRollFull = fmt.Errorf("a roll holds at most %d credentials, its reserve included", federation.MaxRoll)

// Import checks a whole list, and draws a credential for each resident of
// list.Office. It also draws a reserve of credentials that belong to nobody, which
// officials may issue in place of cancelled ones; each class has its own. It makes a new directory with the
// files above. After any fault or error there is no directory.
//
// It serves one office only, so that no two offices' credentials are ever in
// one place.
func Import(ctx context.Context, list List, reserve int, dir string) (*Summary, error) {
	if err := federation.CheckID(list.Office); err != nil {
		return nil, err
	}
	if reserve < UsualReserve || reserve > maxReserve {
		return nil, fmt.Errorf("the reserve must be from 0 to %d", maxReserve)
	}
	if list.TestCodes < 0 || list.TestCodes > federation.MaxTestCodes {
		return nil, fmt.Errorf("the test codes must be from 0 to %d", federation.MaxTestCodes)
	}
	s, err := newScan(list)
	if err != nil {
		return nil, err
	}
	defer s.table.close()
	if find(s.table.header, CredentialColumn) >= 0 {
		return nil, errors.New("the list already has a column of credentials: import the list of residents, not the letters")
	}
	im := &importer{scan: s, office: federation.FoldID(list.Office), reserve: reserve, classes: list.Classes.ids}
	if len(im.classes) == 0 {
		im.classes = []string{""}
	}
	im.divisions = make([]federation.Headcount, len(im.classes))
	defer im.keys.close()
	if err := durable.CreateDir(dir, func(dir string) error { return im.write(ctx, dir) }); err != nil {
		return nil, err
	}
	s.summary.Reserve = im.spares
	return &s.summary, nil
}

type importer struct {
	scan    *scan
	office  string // folded
	reserve int
	classes []string // of the roll's divisions; a list without classes has one, which is empty

	pollbook, deskbook, elsewhere, enrolled *spreadsheet.Writer
	// The credentials whose keys are not derived yet, and whose they are.
	drawn   []federation.Credential
	holders []resident
	letters []string // the check values of their lines

	keys           sorter // the electorate's, each after a byte for its division
	voters, spares int
	divisions      []federation.Headcount
	reserveKeys    []sig.PublicKey // in the order of the roll
	testKeys       []sig.PublicKey
}

func (im *importer) write(ctx context.Context, dir string) error {
	header := append(im.withOwed(OwedColumn, im.withClass(ClassColumn, "id", "name", "key", RowCheckColumn, LetterCheckColumn, CardColumn)), WaiverColumn)
	err := writeTable(filepath.Join(dir, PollbookName), header, func(pollbook *spreadsheet.Writer) error {
		return writeTable(filepath.Join(dir, DeskbookName), header, func(deskbook *spreadsheet.Writer) error {
			return writeTable(filepath.Join(dir, ElsewhereName), elsewhereHeader, func(elsewhere *spreadsheet.Writer) error {
				return writeTable(filepath.Join(dir, EnrolledName), elsewhereHeader[1:], func(enrolled *spreadsheet.Writer) error {
					im.pollbook, im.deskbook, im.elsewhere, im.enrolled = pollbook, deskbook, elsewhere, enrolled
					return im.writeLetters(ctx, dir)
				})
			})
		})
	})
	if err != nil {
		return err
	}
	if err := im.scan.carrier.writeLeftOut(dir); err != nil {
		return err
	}
	if im.scan.list.TestCodes > 0 {
		if err := writeTable(filepath.Join(dir, TestName), []string{"id", CredentialColumn}, im.drawTestCodes); err != nil {
			return err
		}
	}
	return durable.Create(filepath.Join(dir, RollName), durable.Public, func(w io.Writer) error { return im.writeRoll(ctx, w) })
}

func (im *importer) writeLetters(ctx context.Context, dir string) error {
	enrolAll := func(letters *spreadsheet.Writer) error { return im.enrolAll(ctx, letters) }
	if err := writeTable(filepath.Join(dir, LettersName), im.lettersHeader(), enrolAll); err != nil {
		return err
	}
	im.sizeReserve()
	if im.voters+im.spares > federation.MaxRoll {
		return errRollFull
	}
	if im.spares == 0 {
		return nil
	}
	return writeTable(filepath.Join(dir, ReserveName), append(im.withClass(ClassColumn, "id"), CredentialColumn), im.drawReserve)
}

func (im *importer) sizeReserve() {
	for i := range im.divisions {
		d := &im.divisions[i]
		if d.Reserve = im.reserve; im.reserve == UsualReserve {
			d.Reserve = max(5, (d.Voters+99)/100)
		}
		im.spares += d.Reserve
	}
}

// withClass adds a cell for the class to some others, if the list has classes.
func (im *importer) withClass(class string, cells ...string) []string {
	if im.classes[0] == "" {
		return cells
	}
	return append(cells, class)
}

// writeTable makes a CSV file that only its owner can read.
func writeTable(path string, header []string, writeRows func(*spreadsheet.Writer) error) error {
	return durable.Create(path, durable.Secret, func(w io.Writer) error {
		out := spreadsheet.NewMarkedWriter(w)
		if err := out.Write(header...); err != nil {
			return err
		}
		if err := writeRows(out); err != nil {
			return err
		}
		return out.Flush()
	})
}

// lettersHeader lets a letter's template find its fields by name, whatever their
// case in the list.
func (im *importer) lettersHeader() []string {
	header := slices.Clone(im.scan.table.header)
	for _, name := range columnNames[:columnClass] {
		if place := find(header, name); place >= 0 {
			header[place] = name
		}
	}
	return append(header, CredentialColumn)
}

func (im *importer) enrolAll(ctx context.Context, letters *spreadsheet.Writer) error {
	enrol := func(person resident, r row) error { return im.enrol(letters, person, r) }
	if _, err := im.scan.run(ctx, enrol); err != nil {
		return err
	}
	if im.voters == 0 {
		return fmt.Errorf("no resident in the list belongs to the office %s; if the list names places, give their offices with --place or --places", im.scan.list.Office)
	}
	return im.enterVoters()
}

func (im *importer) enrol(letters *spreadsheet.Writer, person resident, r row) error {
	if federation.FoldID(person[columnOffice]) != im.office {
		return im.elsewhere.Write(elsewhereRow(person[columnID], person[columnOffice])...)
	}
	if err := im.enrolled.Write(strings.Join(personOf(person).checks(), " "), person[columnOffice]); err != nil {
		return err
	}
	if im.voters++; im.voters > federation.MaxRoll {
		return errRollFull
	}
	im.divisions[im.divisionOf(person)].Voters++
	if im.scan.carrier.Fates[personOf(person)] == OnPaper {
		return im.enrolOnPaper(person)
	}
	cells := make([]string, len(im.scan.table.header), len(im.scan.table.header)+1)
	copy(cells, r.cells)
	if err := im.draw(letters, person, cells); err != nil || len(im.drawn) < keysAtOnce {
		return err
	}
	return im.enterVoters()
}

// draw makes one credential, and writes its letter: the cells, and then its code.
func (im *importer) draw(letters *spreadsheet.Writer, holder resident, cells []string) error {
	credential, err := federation.NewClassCredential(im.office, im.divisionOf(holder), rand.Reader)
	if err != nil {
		return err
	}
	im.drawn, im.holders = append(im.drawn, credential), append(im.holders, holder)
	cells = append(cells, credential.Code())
	im.letters = append(im.letters, CheckValue(cells...))
	return letters.Write(cells...)
}

func (im *importer) divisionOf(person resident) int {
	return slices.Index(im.classes, person[columnClass])
}

func (im *importer) enterVoters() error { return im.enterDrawn(im.addVoter) }

func (im *importer) addVoter(holder resident, key sig.PublicKey) {
	im.keys.add(string([]byte{byte(im.divisionOf(holder))}), string(key[:]))
}

// enterDrawn derives the keys of the credentials drawn since its last call, enters them in the poll book, and hands each on.
func (im *importer) enterDrawn(keep func(resident, sig.PublicKey)) error {
	keys, waivers := make([]sig.PublicKey, len(im.drawn)), make([]sig.Signature, len(im.drawn))
	merkle.Spread(len(keys), func(from, to int) {
		for i := from; i < to; i++ {
			keys[i], waivers[i] = im.drawn[i].LockedWaiver()
		}
	})
	for i, key := range keys {
		keep(im.holders[i], key)
		waiver := WaiverPrefix + base64.StdEncoding.EncodeToString(waivers[i][:])
		if err := im.enterInPollbook(im.holders[i], key, im.letters[i], im.drawn[i].Card(), waiver); err != nil {
			return err
		}
	}
	im.drawn, im.holders, im.letters = im.drawn[:0], im.holders[:0], im.letters[:0]
	return nil
}

func (im *importer) enterInPollbook(holder resident, key sig.PublicKey, letterCheck, card, waiver string) error {
	owed := strings.Join(im.scan.carrier.Owed[personOf(holder)], " ")
	row := func(card string) []string {
		cells := []string{holder[columnID], holder[columnName], hex.EncodeToString(key[:])}
		cells = append(cells, RowCheck(cells[0], cells[1], cells[2], card+owed), letterCheck, card)
		return append(im.withOwed(owed, im.withClass(holder[columnClass], cells...)), waiver)
	}
	return errors.Join(im.pollbook.Write(row(card)...), im.deskbook.Write(row(federation.CardHash(card))...))
}

// withOwed adds a cell for the ballots that are owed, in a correction.
func (im *importer) withOwed(owed string, cells []string) []string {
	if len(im.scan.carrier.Rolls) == 0 {
		return cells
	}
	return append(cells, owed)
}

// drawReserve puts the class in a spare letter's id, which is all that a clerk sees of a sealed one.
func (im *importer) drawReserve(letters *spreadsheet.Writer) error {
	for division, class := range im.classes {
		prefix := sparePrefix
		if class != "" {
			prefix += class + "-"
		}
		for i := range im.divisions[division].Reserve {
			id := fmt.Sprint(prefix, i+1)
			if err := im.draw(letters, resident{columnID: id, columnClass: class}, im.withClass(class, id)); err != nil {
				return err
			}
		}
		first := len(im.reserveKeys)
		if err := im.enterDrawn(func(_ resident, key sig.PublicKey) { im.reserveKeys = append(im.reserveKeys, key) }); err != nil {
			return err
		}
		slices.SortFunc(im.reserveKeys[first:], func(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	}
	return nil
}

// writeRoll writes the keys of each class sorted, which cuts their link with the list's order.
func (im *importer) writeRoll(ctx context.Context, w io.Writer) error {
	s := im.scan
	label := federation.Label{Office: im.office, Register: s.summary.Offices[im.office].Register(), Follows: s.carrier.Rolls, Classes: s.list.Classes.folded()}
	label.TestCodes = im.testKeys
	if _, err := w.Write(federation.RollStart(label, im.divisions...)); err != nil {
		return err
	}
	var done int64
	err := im.keys.each(ctx, func(divisionAndKey []byte) error {
		if done++; done%progressEvery == 0 {
			s.progress("writing the roll", done, int64(im.voters))
		}
		_, err := w.Write(divisionAndKey[1:])
		return err
	})
	for i := 0; err == nil && i < len(im.reserveKeys); i++ {
		_, err = w.Write(im.reserveKeys[i][:])
	}
	return err
}
