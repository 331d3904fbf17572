package api

import (
	"bytes"
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/record"
	"referendum/wire"
)

const (
	// FilingsName is where an office takes a return or a certificate.
	FilingsName = "filings"
	// PaperName lies in a referendum's directory, and is the office's latest paper total.
	PaperName = "paper"
	// PaperSoFarName lies beside it. It is the latest total that a replica has, even if it cannot tell whether its office has a later one.
	PaperSoFarName = "paper-so-far"
	// BookDir lies beside it. A name in it is FIRST-END, and has those filings of the office's book.
	BookDir = "book/"

	// BookPage is the most filings under one name.
	BookPage = 256
)

// ReturnsStatus describes an office's book of one referendum.
type ReturnsStatus struct {
	Filings     int  `json:"filings"`
	Towns       int  `json:"towns"`       // whose returns count
	Undelivered int  `json:"undelivered"` // filings that are not known to have reached the district
	Certified   bool `json:"certified"`

	// Counted has a bit for each of the office's [record.PossibleTowns], from the low end of each byte. It is set if that town's return counts.
	Counted []byte `json:"counted,omitempty"`
	Ballots uint64 `json:"ballots,omitempty"` // that those towns have received
	// Later is the number of filings after the last certificate.
	Later int `json:"after_certificate,omitempty"`
	// MustCount is the id of a town whose unopened ballots the district needs for its outcome.
	MustCount string `json:"must_count,omitempty"`
}

// NewReturnsStatus describes a book, but for what is undelivered. The seal is that of the book's office, or nil.
func NewReturnsStatus(m *federation.Manifest, book *record.Book, seal *record.Seal) ReturnsStatus {
	towns := record.PossibleTowns(m, book.Office, book.Referendum)
	s := ReturnsStatus{Filings: book.Len(), Counted: make([]byte, (len(towns)+7)/8)}
	for i, town := range towns {
		if r := book.Settled(town); r != nil {
			s.Towns, s.Ballots = s.Towns+1, s.Ballots+r.Received
			s.Counted[i/8] |= 1 << (i % 8)
		}
	}
	if c := book.LastCertificate(); c != nil {
		s.Certified, s.Later = true, book.Len()-c.Size-1
	}
	if seal != nil {
		if town, must := book.MustCount(seal); must {
			s.MustCount = town.ID(m)
		}
	}
	return s
}

// Counts reads one bit of Counted.
func (s *ReturnsStatus) Counts(town int) bool {
	return town/8 < len(s.Counted) && s.Counted[town/8]>>(town%8)&1 != 0
}

// PaperTotal returns the office's latest, or nil if its book is empty.
func (r Reader) PaperTotal(referendum int) (*record.PaperTotal, error) {
	return r.paperTotal(referendum, PaperName)
}

// PaperSoFar returns a total that the office has had at some time, or nil. A later one may have superseded it.
func (r Reader) PaperSoFar(referendum int) (*record.PaperTotal, error) {
	return r.paperTotal(referendum, PaperSoFarName)
}

func (r Reader) paperTotal(referendum int, name string) (*record.PaperTotal, error) {
	return read(r, ReferendumName(r.Manifest, referendum, name), 2*record.MaxDocumentSize, func(body []byte) (*record.PaperTotal, error) {
		if bytes.Equal(body, record.NoPaperTotal(r.Manifest, r.Office, referendum)) {
			return nil, nil
		}
		signed, err := parseStatement(body)
		if err != nil {
			return nil, err
		}
		total, err := record.OpenPaperTotal(r.Manifest, signed, r.Memo)
		if err == nil && (total.Office != r.Office || total.Referendum != referendum) {
			return nil, errors.New("the paper total is that of another office or referendum")
		}
		return total, err
	})
}

// Book returns the filings that a total covers, and checks their signatures and its sums. It
// fetches and checks only what an earlier copy lacks, which may be nil.
func (r Reader) Book(total *record.PaperTotal, earlier *record.Book) (*record.Book, error) {
	book := record.NewBook(r.Manifest, r.Office, total.Referendum)
	var known []record.Filing
	if earlier != nil && earlier.Len() <= total.Size {
		book, known = earlier.Prefix(earlier.Len()/BookPage*BookPage), earlier.Filings()
	}
	for book.Len() < total.Size {
		if err := r.readPage(book, min(book.Len()+BookPage, total.Size), known); err != nil {
			return nil, err
		}
	}
	switch same := book.Tree(book.Len()).Root() == total.Root; {
	case !same && earlier != nil:
		return r.Book(total, nil)
	case !same:
		return nil, fmt.Errorf("%s: the filings are not those that the office signed", ReferendumName(r.Manifest, total.Referendum, BookDir))
	}
	if err := book.CheckTotal(total); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return book, nil
}

// readPage adds the filings up to end to a book.
func (r Reader) readPage(book *record.Book, end int, known []record.Filing) error {
	name := ReferendumName(r.Manifest, book.Referendum, fmt.Sprintf("%s%d-%d", BookDir, book.Len(), end))
	_, err := read(r, name, 16+BookPage*(4+record.MaxFilingSize), func(body []byte) (*record.Book, error) {
		texts, err := parseList(body, BookPage, record.ReadFilingText)
		if err != nil || book.Len()+len(texts) != end {
			return nil, errors.Join(errors.New("these are not the filings that were asked for"), err)
		}
		for _, text := range texts {
			var f record.Filing
			if at := book.Len(); at < len(known) && bytes.Equal(known[at].Text, text) {
				f = known[at]
			} else if f, err = record.OpenFiling(r.Manifest, text); err != nil {
				return nil, err
			}
			if err := book.Add(f); err != nil {
				return nil, err
			}
		}
		return book, nil
	})
	return err
}

// EncodeFilings encodes a page of a book.
func EncodeFilings(filings []record.Filing) []byte {
	return wire.AppendList([]byte{version}, filings, record.AppendFiling)
}
