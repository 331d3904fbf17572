package record

import (
	"bytes"
	"fmt"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
)

const (
	paperTotalLabel = "referendum paper v1"
	// PurposePaper labels the replicas' signatures on the text of a paper total.
	PurposePaper sig.Purpose = "paper total"

	// MaxFilings bounds a book.
	MaxFilings = 1 << 30
)

// A PaperTotal is an office's word on its book at some size: the root of the filings, and what they add up to.
// A later one supersedes it. No seal covers it, and it changes none.
type PaperTotal struct {
	Office, Referendum int
	Size               int
	Root               merkle.Hash
	Statement          federation.Statement
}

// TotalText returns what the office's replicas sign of the book as it is.
func (b *Book) TotalText() []byte {
	s := b.Canvass().Sums[b.Office]
	text := appendFilings(heading(b.m, paperTotalLabel, b.Referendum, b.Office), b.Len(), b.Tree(b.Len()).Root())
	return s.appendText(fmt.Appendf(text, "towns %d of %d\nregistered %d\nreceived %d\nunopened %d\n", s.Settled, s.Towns, s.Registered, s.Received, s.Unopened))
}

// NoPaperTotal returns what stands, unsigned, for the total of an empty book. So an archive
// that has lost that file differs from one of a vote without returns.
func NoPaperTotal(m *federation.Manifest, office, referendum int) []byte {
	return append(heading(m, paperTotalLabel, referendum, office), "filings 0\n"...)
}

func appendFilings(b []byte, size int, root merkle.Hash) []byte {
	return fmt.Appendf(b, "filings %d\nroot %x\n", size, root[:])
}

func (p *textParser) filings() (size int, root merkle.Hash) {
	n := p.key("filings").number()
	if n > MaxFilings {
		p.fail("too many filings")
	}
	return int(min(n, MaxFilings)), p.key("root").hash()
}

// OpenPaperTotal checks that a majority of its office signed a total. [Book.CheckTotal] checks its sums.
func OpenPaperTotal(m *federation.Manifest, s federation.Statement, memo *sig.Memo) (*PaperTotal, error) {
	if err := m.CheckMajority(PurposePaper, s, memo); err != nil {
		return nil, err
	}
	return TrustPaperTotal(m, s)
}

// TrustPaperTotal is OpenPaperTotal without a look at the signatures.
func TrustPaperTotal(m *federation.Manifest, s federation.Statement) (*PaperTotal, error) {
	p, t := newDocumentParser(m, "paper total", s.Body), &PaperTotal{Statement: s}
	t.Referendum, t.Office = p.heading(paperTotalLabel)
	if t.Size, t.Root = p.filings(); t.Office != s.Office {
		p.fail("it is signed by another office")
	}
	return t, p.err
}

// CheckTotal makes sure that a total says exactly what the book adds up to.
func (b *Book) CheckTotal(t *PaperTotal) error {
	if !bytes.Equal(t.Statement.Body, b.TotalText()) {
		return inconsistent("the paper total is not what its returns add up to")
	}
	return nil
}
