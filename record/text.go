package record

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"referendum/federation"
	"referendum/merkle"
)

// heading returns the four lines that open a seal, a declaration or an extension.
func heading(m *federation.Manifest, label string, referendum, office int) []byte {
	return fmt.Appendf(nil, "%s\nmanifest %x\nreferendum %s\noffice %s\n",
		label, m.Hash[:], m.Referenda[referendum].ID, m.Offices[office].ID)
}

// A textParser reads the words of a text record and keeps the first error. It
// is lax about spelling, so its callers write the record back and compare.
type textParser struct {
	m    *federation.Manifest
	what string
	rest string
	err  error
}

// opening reads the two lines that every text starts with.
func (p *textParser) opening(label string) {
	if p.until("\n") != label {
		p.fail("it does not begin with %q", label)
	}
	if p.key("manifest").hash() != p.m.Hash {
		p.fail("it belongs to another manifest")
	}
}

// heading reads what the function heading wrote.
func (p *textParser) heading(label string) (referendum, office int) {
	p.opening(label)
	referendum, ok := p.m.ReferendumIndex(p.key("referendum").word())
	if !ok {
		p.fail("unknown referendum")
	}
	if office = p.key("office").office(); p.err == nil {
		p.err = checkHolds(p.m, office, referendum)
	}
	return referendum, office
}

func (p *textParser) fail(format string, args ...any) {
	if p.err == nil {
		p.err = malformed(p.what+": "+format, args...)
	}
}

func (p *textParser) more() bool { return p.err == nil && p.rest != "" }

// until returns the text before the next of the given bytes, and skips that.
func (p *textParser) until(ends string) string {
	end := strings.IndexAny(p.rest, ends)
	if end < 0 {
		p.fail("it is cut short")
		return ""
	}
	text := p.rest[:end]
	p.rest = p.rest[end+1:]
	return text
}

func (p *textParser) word() string { return p.until(" \n") }

func (p *textParser) key(want string) *textParser {
	if p.word() != want {
		p.fail("no %s line", want)
	}
	return p
}

func (p *textParser) office() int {
	office, ok := p.m.OfficeIndex(p.word())
	if !ok {
		p.fail("unknown office")
	}
	return office
}

func (p *textParser) number() uint64 {
	n, err := strconv.ParseUint(p.word(), 10, 64)
	if err != nil {
		p.fail("bad number")
	}
	return n
}

func (p *textParser) numbers(n int) []uint64 {
	numbers := make([]uint64, n)
	for i := range numbers {
		numbers[i] = p.number()
	}
	return numbers
}

func (p *textParser) hash() (h merkle.Hash) {
	raw, err := hex.DecodeString(p.word())
	if err != nil || len(raw) != len(h) {
		p.fail("bad hash")
	}
	copy(h[:], raw)
	return h
}
